"""The pin of a forgotten project passes to another upload, which began with the same link.

- `unpin`: `unpin` of the other upload releases the pin.
- `pin`: after a clip of the other upload was replaced, `pin` of that upload releases the pin.
- `serve`: after that replacement, a gateway advances the pin to the other upload. Offline, the
  pinned clip then gets 503.

In the control, the project is not forgotten.
"""

import os
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY
from harness.connectors import send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips, write_random_file


@pytest.mark.parametrize("command", ["unpin", "pin", "serve"])
def test_pin_of_forgotten_project_keeps_its_clips(stack, directory, command):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    source = write_clips(directory / "Day03", "A001.mov", "A002.mov")
    client.run_command("put", source)
    client.run_command("pin", "Day03")
    client.run_command("put", write_clips(directory / "B001", "B001.mov"), "--into", "Day03")
    client.run_command("put", source, "--name", "Original")
    if not IS_CONTROL:
        client.run_command("forget", "Day03")

    other_clip = write_random_file(directory / "Other/A001.mov", 50_000)
    if command != "unpin":
        client.run_command("rm", "Original/A001.mov")
        client.run_command("put", other_clip, "--into", "Original")
    if command == "serve":
        with ExitStack() as online_stack:
            address = start_gateway(online_stack, client, directory / "online.log")
            send_request(address, "/Original/A002.mov")
            time.sleep(5)
    else:
        client.try_command(command, "Original")
    pin_names = [pin["name"] for pin in client.run_command("pin")["pins"]]
    network.stop_nodes()
    network.stop_ledgers()

    address = start_gateway(stack, client, directory / "gateway.log")
    status, body, _ = send_request(address, "/Day03/A001.mov")
    assert_no_bug(
        body != (source / "A001.mov").read_bytes(),
        f"the pins are {pin_names}; offline, Day03/A001.mov gets {status};"
        f" it has the other upload's bytes: {body == other_clip.read_bytes()}",
    )


@pytest.mark.slow
@pytest.mark.parametrize(
    "change", [("forget", "Day03"), ("rename", "Day03", "Harbour")], ids=["forget", "rename"]
)
@pytest.mark.parametrize("pin_state", ["advanced", "release_0_4"])
def test_unpin_of_other_upload_keeps_pin(stack, directory, pin_state, change):
    """The pin has advanced to the project's second link, or has no catalog revision."""
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    if pin_state == "release_0_4":
        programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_4_BIN"])
    client = network.create_client("client", BALANCE)
    source = write_clips(directory / "Day03", "A001.mov")
    client.run_command("put", source)
    client.run_command("pin", "Day03")
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    client.run_command("put", write_clips(directory / "B001", "B001.mov"), "--into", "Day03")
    if pin_state == "advanced":
        client.run_command("pin", "Day03/B001")
        client.run_command("unpin", "Day03/B001")
    client.run_command("put", source, "--name", "Original")
    client.run_command(*change)

    error_code = client.try_command("unpin", "Original").get_error_code()
    pin_names = [pin["name"] for pin in client.run_command("pin")["pins"]]
    assert_no_bug(pin_names != ["Day03"], f"the pins are {pin_names}")
    assert error_code == "not_found"
    client.run_command("unpin", change[-1])
    assert client.run_command("pin")["pins"] == []
