"""Nodes and ledgers on hosts with and without IPv6."""

import errno
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
import seccomp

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


def remove_ipv6_addresses():
    Path("/proc/sys/net/ipv6/conf/all/disable_ipv6").write_text("1")


def disable_dual_stack_default():
    Path("/proc/sys/net/ipv6/bindv6only").write_text("1")


def refuse_ipv6_sockets():
    """Makes socket() fail as in a kernel that was started with ipv6.disable=1."""
    syscall_filter = seccomp.SyscallFilter(seccomp.ALLOW)
    family = seccomp.Arg(0, seccomp.EQ, socket.AF_INET6)
    syscall_filter.add_rule(seccomp.ERRNO(errno.EAFNOSUPPORT), "socket", family)
    syscall_filter.load()


@pytest.mark.parametrize(
    "restrict_ipv6", [remove_ipv6_addresses, disable_dual_stack_default, refuse_ipv6_sockets]
)
def test_default_ledger_listener_serves_ipv4(restrict_ipv6, network_namespace, tmp_path):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with create_ledger_network(tmp_path) as network, ExitStack() as stack:
        command = build_command("larkspur-ledger", "serve", "--dir", network.ledger_directory)
        command += network.log_replicas.prepare_serve_arguments()
        ledger = stack.enter_context(subprocess.Popen(command, preexec_fn=restrict_ipv6))
        stack.callback(ledger.terminate)
        assert network.create_client("client", 100).get_balance() == 100
