"""A pin loses its project if that is forgotten, listed again, and then has another name.

No other upload exists. After the next card, the pinned clip gets 503 offline under the project's
name, while `pin` lists the pin as complete. Release 0.4.0 plays it.

- `put`: `put` lists the pinned link again under the pin's name, and `rename` follows.
- `rename`: `rename LINK` lists the pinned link again under the new name.

In the control, the project is not forgotten.
"""

import pytest

from harness.connectors import send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips


@pytest.mark.parametrize("relist_command", ["put", "rename"])
def test_pin_follows_relisted_project(stack, directory, relist_command):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    source = write_clips(directory / "Day03", "A001.mov")
    link = client.run_command("put", source)["link"]
    client.run_command("pin", "Day03")
    client.run_command("put", write_clips(directory / "B001", "B001.mov"), "--into", "Day03")
    if not IS_CONTROL:
        client.run_command("forget", "Day03")
    if relist_command == "put" and not IS_CONTROL:
        client.run_command("put", source)
    is_listed = relist_command == "put" or IS_CONTROL
    client.run_command("rename", "Day03" if is_listed else link, "Harbour")
    client.run_command("put", write_clips(directory / "C001", "C001.mov"), "--into", "Harbour")
    pins = [(pin["name"], pin["is_complete"]) for pin in client.run_command("pin")["pins"]]
    network.stop_nodes()
    network.stop_ledgers()

    address = start_gateway(stack, client, directory / "gateway.log")
    status, body, _ = send_request(address, "/Harbour/A001.mov")
    assert_no_bug(
        body != (source / "A001.mov").read_bytes(),
        f"offline, Harbour/A001.mov gets {status}; the pins are {pins}",
    )
