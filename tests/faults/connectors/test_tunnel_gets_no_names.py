"""By default, the user of a tunnel that the gateway's owner runs cannot read by name."""

from harness.connectors import send_request, start_gateway
from harness.fault_network import start_network
from harness.fault_test import assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.ledger_proxy import LedgerProxy
from harness.network import choose_loopback_addresses


def test_tunnel_gets_no_names(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    client.run_command("put", write_random_file(directory / "clip.mov"), "--into", "Harbour")
    address = start_gateway(stack, client, directory / "gateway.log", serves_names=False)
    host, port = address.split(":")
    tunnel_host = choose_loopback_addresses(1)[0]
    LedgerProxy((tunnel_host, int(port)), (host, int(port)))

    def request_status(path):
        return send_request(f"{tunnel_host}:{port}", path, {"Host": address})[0]

    link = client.run_command("share", "Harbour/clip.mov")["link"]
    require_condition(request_status(f"/{link}") == 200, "the tunnel reaches the gateway")
    status = request_status("/Harbour/clip.mov")
    assert_no_bug(status == 200, "the clip is served by name through the tunnel")
