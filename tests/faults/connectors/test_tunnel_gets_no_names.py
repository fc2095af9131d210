"""Without --names, the user of a tunnel that the gateway's owner runs cannot read by name."""

import pytest

from harness.connectors import send_request, start_gateway
from harness.fault_network import start_network
from harness.fault_test import assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.ledger_proxy import LedgerProxy
from harness.network import choose_loopback_addresses


@pytest.mark.known_bug
def test_tunnel_gets_no_names(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    client.run_command("put", write_random_file(directory / "clip.mov"), "--into", "Harbour")
    address = start_gateway(stack, client, directory / "gateway.log")
    host, port = address.split(":")
    tunnel_host = choose_loopback_addresses(1)[0]
    LedgerProxy((tunnel_host, int(port)), (host, int(port)))

    status = send_request(f"{tunnel_host}:{port}", "/Harbour/clip.mov", {"Host": address})[0]
    require_condition(status in (200, 403), f"the tunnel reaches the gateway: {status}")
    assert_no_bug(status == 200, "the clip is served by name through the tunnel")
