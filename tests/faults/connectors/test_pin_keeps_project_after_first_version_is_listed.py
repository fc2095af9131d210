"""A pin plays offline under its project's name, also after `put` has listed its link again.

In the control, that link stays replaced.
"""

from harness.connectors import send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips


def test_pin_keeps_project_after_first_version_is_listed(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    source = write_clips(directory / "Day03", "A001.mov")
    client.run_command("put", source)
    client.run_command("pin", "Day03/A001.mov")
    client.run_command("put", write_clips(directory / "B001", "B001.mov"), "--into", "Day03")
    if not IS_CONTROL:
        client.run_command("put", source, "--name", "Original")
    network.stop_nodes()
    network.stop_ledgers()

    address = start_gateway(stack, client, directory / "gateway.log")
    status, body, _ = send_request(address, "/Day03/A001.mov")
    assert_no_bug(body != (source / "A001.mov").read_bytes(), f"the pinned clip gets {status}")
