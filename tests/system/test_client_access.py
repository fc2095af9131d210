"""The client on the faulty networks of homes, hotels and offices, each in a network namespace."""

import json
import os
import socketserver
import subprocess
import threading
from contextlib import ExitStack, contextmanager

import pytest

from harness.devnet import Client, run_devnet
from harness.footage import MIB, write_random_file
from harness.programs import run_json_command, run_program

# An address for documentation, which exists only inside the namespace.
SERVER_ADDRESS = "192.0.2.1"
PORTAL_URL = "http://portal.test/login"


def run_tool(command):
    subprocess.run(command.split(), check=True)


def add_input_rule(rule):
    run_tool(
        f"nft table ip test {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    )


@pytest.fixture(autouse=True)
def loopback(network_namespace):
    run_tool("ip link set lo up")


@contextmanager
def serve_in_thread(server):
    with server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server
        finally:
            server.shutdown()


class PortalHandler(socketserver.BaseRequestHandler):
    def handle(self):
        self.request.recv(4096)
        self.request.sendall(f"HTTP/1.1 302 Found\r\nLocation: {PORTAL_URL}\r\n\r\n".encode())


class NameServerHandler(socketserver.BaseRequestHandler):
    """Gives every name the IPv4 address `server.answer`."""

    def handle(self):
        query, connection = self.request
        self.server.query_count += 1
        is_v4_query = query[-3] == 1
        header = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_v4_query, 0, 0, 0, 0])
        record = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, *self.server.answer])
        connection.sendto(header + query[12:] + record * is_v4_query, self.client_address)


@pytest.fixture
def network_file(tmp_path):
    """Describes a network at SERVER_ADDRESS, of which no process runs."""
    endpoints = ("--endpoint", f"{SERVER_ADDRESS}:7300", "--bootstrap", f"{SERVER_ADDRESS}:7400")
    run_program("larkspur-ledger", "init", "--dir", tmp_path / "ledger", *endpoints)
    return tmp_path / "ledger/network.json"


@pytest.mark.parametrize(
    ("rule", "portal_ports", "cause"),
    [
        ("drop", (), "link to the Internet is down"),
        ("tcp dport != { 80, 443 } drop", (), "blocks outgoing TCP ports 7300, 7400; have"),
        ("tcp dport != 80 drop", (80,), f"sign in with a web browser at {PORTAL_URL}"),
        ("accept", (7300, 7400), "such as a captive portal"),
        ("accept", (), "every connection is refused"),
    ],
    ids=["dead_link", "firewall", "portal", "intercepting_portal", "hosts_down"],
)
def test_doctor_names_the_cause(network_file, tmp_path, rule, portal_ports, cause):
    run_tool(f"ip address add {SERVER_ADDRESS} dev lo")
    add_input_rule(f"tcp flags == syn {rule}")
    with ExitStack() as servers:
        for port in portal_ports:
            server = socketserver.ThreadingTCPServer((SERVER_ADDRESS, port), PortalHandler)
            servers.enter_context(serve_in_thread(server))
        outcome = Client(tmp_path / "home").try_command("doctor", "--network", network_file)
    assert (outcome.exit_status, outcome.get_error_code()) == (75, "network_unreachable")
    assert cause in outcome.output["error"]["message"]


def test_progress_and_error_name_a_missing_link(network_file, tmp_path):
    options = ("--network", network_file, "--retry-for", "10s", "--progress", "json")
    outcome = Client(tmp_path / "home").try_command("init", *options)
    assert outcome.output["error"]["message"].startswith("this computer is offline")
    events = [json.loads(line) for line in outcome.stderr.splitlines() if line.startswith("{")]
    assert events[-1]["delay"]["message"].startswith("this computer is offline")


def test_path_that_drops_full_size_packets_carries_files(tmp_path):
    run_tool("ip link set lo mtu 1500 gso_max_segs 1")
    source = write_random_file(tmp_path / "clip", 2 * MIB)
    with run_devnet(tmp_path / "net", 5) as devnet:
        add_input_rule("ip saddr 127.254.0.1 meta length > 1420 drop")
        add_input_rule("ip daddr 127.254.0.1 meta length > 1420 drop")
        options = ("--bind-address", "127.254.0.1", "--retry-for", "20s")
        link = devnet.client.run_command("put", source, *options)["link"]
        devnet.client.run_command("get", link, tmp_path / "copy", *options)
    assert (tmp_path / "copy").read_bytes() == source.read_bytes()


def test_name_of_the_ledger_is_resolved_once(tmp_path):
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.53\n")
    script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
    launcher = ["unshare", "--mount", "sh", "-c", script, tmp_path / "resolv.conf"]
    server = socketserver.UDPServer(("127.0.0.53", 53), NameServerHandler)
    with serve_in_thread(server), run_devnet(tmp_path / "net", 5) as devnet:
        network = json.loads(devnet.network_file.read_text())
        address, port = network["ledger"]["endpoints"][0].split(":")
        server.answer, server.query_count = list(map(int, address.split("."))), 0
        named_file = tmp_path / "named.json"
        network["ledger"]["endpoints"] = [f"ledger.test:{port}"]
        named_file.write_text(json.dumps(network))
        command = devnet.client.build_command("put", "-", "--network", named_file)
        run_json_command([*launcher, *command], os.urandom(4 * MIB)).require_success()
    # One lookup asks for both kinds of address.
    assert server.query_count == 2
