"""The gateway and the mount open every name that `ls` lists and `get` accepts.

In the control, the name does not contain "lark".
"""

import re

import pytest

from harness.connectors import run_server, send_request
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until

NAME = ("lakeside" if IS_CONTROL else "larkspur") + "-2027-harbour-documentary-rushes-week-01"


@pytest.mark.known_bug
def test_long_project_name_opens_in_mount_and_gateway(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    clip = write_random_file(directory / "cut.mov")
    if client.try_command("put", clip, "--into", NAME).exit_status != 0:
        require_condition(not IS_CONTROL, "put accepts the name")
        return
    client.run_command("get", f"{NAME}/cut.mov", directory / "copy.mov")

    log_path = directory / "gateway.log"
    command = client.build_command("gateway", "--listen", "127.0.0.1:0")
    stack.enter_context(run_server(command, log_path))
    addresses = wait_until(lambda: re.findall("http://([^/]+)/", log_path.read_text()), 30, "start")
    status, body, _ = send_request(addresses[0], f"/{NAME}/cut.mov")

    mount_point = directory / "footage"
    command = client.build_command("mount", NAME, mount_point)
    process = stack.enter_context(run_server(command, directory / "mount.log"))
    wait_until(lambda: mount_point.is_mount() or process.poll() is not None, 60, "mount's result")
    assert_no_bug(
        status != 200 or not mount_point.is_mount(),
        f"the gateway answers {status} {body[:100] if status != 200 else ''}; "
        f"mount prints {(directory / 'mount.log').read_text()[-150:]!r}",
    )
