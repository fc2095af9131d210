"""A pin with the guide's --cache-dir plays offline in a gateway that was already running.

In the control, the gateway starts after the pin.
"""

from harness.connectors import send_request, start_gateway
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def test_running_gateway_plays_pin_in_new_cache(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    clip = write_random_file(directory / "A001.mov", 2 * MIB)
    client.run_command("put", clip, "--into", "Harbour/Day1")
    if not IS_CONTROL:
        address = start_gateway(stack, client, directory / "gateway.log")

    options = ("--cache-dir", directory / "ssd", "--cache-size", "500G")
    pin = client.try_command("pin", "Harbour/Day1", *options)
    if pin.exit_status != 0 and not IS_CONTROL:
        return
    if IS_CONTROL:
        address = start_gateway(stack, client, directory / "gateway.log")
    require_condition(send_request(address, "/Harbour/Day1/")[0] == 200, "the name opens")
    network.stop_nodes()
    status, body, _ = send_request(address, "/Harbour/Day1/A001.mov")
    assert_no_bug(
        body != clip.read_bytes(),
        f"offline, the pinned clip has status {status}; `pin` said: {pin.stderr!r}",
    )
