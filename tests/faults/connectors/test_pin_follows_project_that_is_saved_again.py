"""A listed pin serves nothing offline after its project was forgotten and saved again.

The project had a second card before `forget`, and gets another one afterwards. The pin's revision
leads to the forgotten upload.

In the control, the project has no second card before `forget`.
"""

from harness.connectors import send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips


def test_pin_follows_project_that_is_saved_again(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    source = write_clips(directory / "Day03", "A001.mov")
    client.run_command("put", source)
    client.run_command("pin", "Day03")
    if not IS_CONTROL:
        client.run_command("put", write_clips(directory / "B001", "B001.mov"), "--into", "Day03")
    client.run_command("forget", "Day03")
    client.run_command("put", source)
    client.run_command("put", write_clips(directory / "C001", "C001.mov"), "--into", "Day03")
    pin_names = [pin["name"] for pin in client.run_command("pin")["pins"]]
    require_condition(pin_names == ["Day03"], "the pin is listed")
    network.stop_nodes()
    network.stop_ledgers()

    address = start_gateway(stack, client, directory / "gateway.log")
    status, body, _ = send_request(address, "/Day03/A001.mov")
    assert_no_bug(
        body != (source / "A001.mov").read_bytes(), f"offline, the pinned clip gets {status}"
    )
