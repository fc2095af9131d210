"""A project loses its pin to the upload as which `put` has listed the project's first link again.

`pin` and `unpin` of that upload take the project's pin for theirs. After a `rename` of the project,
its pin follows that upload.

In the control, the other upload has other clips, and so another link.
"""

import pytest

from harness.connectors import send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips

COMMANDS = {
    "pin": ("pin", "Original"),
    "unpin": ("unpin", "Original"),
    "rename": ("rename", "Day03", "Harbour"),
}


@pytest.mark.parametrize("command", COMMANDS)
def test_pin_outlasts_commands_on_relisted_link(stack, directory, command):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    source = write_clips(directory / "Day03", "A001.mov")
    client.run_command("put", source)
    client.run_command("pin", "Day03")
    client.run_command("put", write_clips(directory / "B001", "B001.mov"), "--into", "Day03")
    other_source = write_clips(directory / "Other", "C001.mov") if IS_CONTROL else source
    client.run_command("put", other_source, "--name", "Original")

    client.try_command(*COMMANDS[command])
    pin_names = [pin["name"] for pin in client.run_command("pin")["pins"]]
    network.stop_nodes()
    network.stop_ledgers()

    address = start_gateway(stack, client, directory / "gateway.log")
    name = "Harbour" if command == "rename" else "Day03"
    status, body, _ = send_request(address, f"/{name}/A001.mov")
    assert_no_bug(
        "Day03" not in pin_names or body != (source / "A001.mov").read_bytes(),
        f"the pins are {pin_names}, and offline the pinned clip of {name} gets {status}",
    )
