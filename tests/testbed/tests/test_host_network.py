"""The links of one of many hosts, against a second host in another network namespace."""

import json
import subprocess
import sys

import pytest

from testbed.host_network import DOWNLINK_DEVICE, UPLINK_DEVICE, configure_host_network
from testbed.placement import Hosts
from testbed.system import run_program
from testbed.tests.test_planner import plan_scenario

HOSTS = Hosts(("198.18.0.1", "198.18.0.2"))
PAYLOAD_SIZE = 100_000
BURST_SIZE = 20_000
ECHO_SERVER = f"""
import socket, sys
listener = socket.create_server(("", int(sys.argv[1])))
print(flush=True)
connection = listener.accept()[0]
connection.sendall(connection.recv({PAYLOAD_SIZE}, socket.MSG_WAITALL))
sys.stdin.read()
"""
ECHO_CLIENT = f"""
import socket, sys, time
connection, started = socket.socket(), time.monotonic()
connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
connection.connect((sys.argv[1], int(sys.argv[2])))
connection.sendall(bytes({PAYLOAD_SIZE}))
connection.recv({PAYLOAD_SIZE}, socket.MSG_WAITALL)
algorithm = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 4)
print(algorithm.decode(), time.monotonic() - started)
"""


def start_echo_server(port, *prefix, group=None):
    command = [*prefix, sys.executable, "-c", ECHO_SERVER, str(port)]
    server = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, group=group)
    server.stdout.readline()
    return server


def run_echo_client(address, port, *prefix, group=None):
    command = [*prefix, sys.executable, "-c", ECHO_CLIENT, address, str(port)]
    output = subprocess.check_output(command, text=True, group=group, timeout=60)
    algorithm, elapsed_s = output.split()
    return algorithm, float(elapsed_s)


@pytest.fixture
def enter_other_host(network_namespace):
    """Yields the prefix of a command that runs on the other host, which echoes on port 7."""
    with start_echo_server(7, "unshare", "--net") as server:
        prefix = ["nsenter", "--net", "--target", str(server.pid)]
        run_program("ip", "link", "add", "wan", "type", "veth", "peer", "wan", "netns", server.pid)
        for words, address in zip(([], prefix), HOSTS.addresses, strict=True):
            commands = f"address add {address}/24 dev wan\nlink set wan up\n"
            run_program(*words, "ip", "-batch", "-", stdin=commands)
        yield prefix
        server.kill()


def test_link_limits_both_directions_of_dialed_and_accepted_connections(enter_other_host):
    overrides = ["nodes=[{name='home',count=6,links=['mbit-1']}]", "clients=[]"]
    plan = plan_scenario("cubic-150", *overrides, "network.congestion_control='reno'", hosts=HOSTS)
    node = plan.nodes[2]
    min_elapsed_s = 2 * (PAYLOAD_SIZE - BURST_SIZE) * 8e-6 / node.link.up_mbit
    with configure_host_network(plan, 0) as processes:
        group = processes[node.name].group_id
        algorithm, elapsed_s = run_echo_client(HOSTS.addresses[1], 7, group=group)
        assert algorithm == "reno"
        assert elapsed_s > min_elapsed_s
        with start_echo_server(node.listen.port, group=group):
            _, elapsed_s = run_echo_client(node.listen.address, node.listen.port, *enter_other_host)
        assert elapsed_s > min_elapsed_s
        for device in (UPLINK_DEVICE, DOWNLINK_DEVICE):
            queues = json.loads(
                run_program("tc", "-json", "-stats", "qdisc", "show", "dev", device)
            )
            assert [q["bytes"] > 0 for q in queues if q["kind"] == "bfifo"].count(True) == 1
    assert UPLINK_DEVICE not in run_program("ip", "link")
    assert run_program("nft", "list", "ruleset") == ""
