"""Nodes that listen on IPv4 and IPv6."""

import subprocess
from contextlib import ExitStack

from harness.daemon import Daemon
from harness.devnet import fetch_node_page
from harness.ledger import create_ledger_network
from harness.programs import build_command, wait_until

NODE_COUNT = 6
FIRST_PORT = 7400
FIRST_STATUS_PORT = 7500


def list_peer_endpoints(index):
    try:
        peers = fetch_node_page(f"http://127.0.0.1:{FIRST_STATUS_PORT + index}", "/peers")["peers"]
    except OSError:
        return []
    return [peer["endpoint"] for peer in peers]


def test_dual_stack_nodes_advertise_ipv4(network_namespace, tmp_path):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    bootstrap = [f"{host}:{FIRST_PORT + i}" for host in ("[::1]", "127.0.0.1") for i in range(2)]
    with create_ledger_network(tmp_path, bootstrap=bootstrap) as network, ExitStack() as stack:
        network.start_ledgers()
        account = network.create_client("operator").get_account()
        token = network.run_command("invite", "--uses", NODE_COUNT)["tokens"][0]
        for index in range(NODE_COUNT):
            command = build_command(
                *("larkspur-node", "--data-dir", network.get_data_directory(index)),
                *("--network", network.network_file, "--listen", f"[::]:{FIRST_PORT + index}"),
                *("--status-listen", f"127.0.0.1:{FIRST_STATUS_PORT + index}", "--capacity", "1T"),
                *("--invite", token, "--payout-account", account),
            )
            stack.callback(Daemon(command, tmp_path / f"node{index}.log").kill)
        wait_until(lambda: len(list_peer_endpoints(0)) == NODE_COUNT - 1, 60, "all nodes join")
        endpoints = {*list_peer_endpoints(0), *list_peer_endpoints(1)}
        assert not [endpoint for endpoint in endpoints if not endpoint.startswith("127.0.0.1:")]
