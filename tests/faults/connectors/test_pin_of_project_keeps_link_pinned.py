"""A pinned link plays offline, also after a later version of its project has been pinned by name.

In the control, the project is not pinned by name.
"""

from harness.connectors import send_request, start_gateway
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def test_pin_of_project_keeps_link_pinned(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    write_random_file(directory / "Harbour/A001.mov", MIB)
    clip = write_random_file(directory / "Harbour/A002.mov", 8 * MIB)
    link = client.run_command("put", directory / "Harbour")["link"]
    client.run_command("put", write_random_file(directory / "other.mov", 32 * MIB))
    client.run_command("pin", link, "--cache-size", "16M")

    client.run_command("rm", "Harbour/A002.mov")
    stderr = "" if IS_CONTROL else client.try_command("pin", "Harbour").stderr
    names = [pin["name"] for pin in client.run_command("pin")["pins"]]
    address = start_gateway(stack, client, directory / "gateway.log")
    require_condition(send_request(address, "/other.mov")[0] == 200, "another clip fills the cache")
    network.stop_nodes()
    status, body, _ = send_request(address, f"/{link}/A002.mov")
    assert_no_bug(
        body != clip.read_bytes(),
        f"offline, the clip has status {status}; pins: {names}; the second pin said: {stderr!r}",
    )
