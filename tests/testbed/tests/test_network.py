"""The shaper and the firewall, with real sockets. Load can only add delay, so times have floors."""

import contextlib
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from testbed.errors import RunError
from testbed.firewall import ADMINISTRATOR_GROUP_ID, Firewall
from testbed.plan import Endpoint, Link
from testbed.scenario import NetworkSettings
from testbed.shaper import DEVICE, Shaper

NODE = Endpoint("127.1.0.1", 10001)
PEER = Endpoint("127.1.0.2", 10002)
UNKNOWN_PEER = Endpoint("127.1.0.3", 10003)
LINK = Link(up_mbit=1000, down_mbit=1000, latency_ms=1, jitter_ms=0, loss_percent=0, queue_ms=100)
SILENCE_TIMEOUT_S = 0.5
TIMEOUT_S = 10
SO_RCVBUFFORCE = 33


@pytest.fixture
def shaper(network_namespace, tools):
    with contextlib.closing(Shaper(tools, NetworkSettings(congestion_control="reno"), 1)) as shaper:
        for endpoint in (NODE, PEER, UNKNOWN_PEER):
            shaper.set_link(endpoint.address, LINK)
        yield shaper


@pytest.fixture
def firewall(shaper):
    with contextlib.ExitStack() as stack:
        for endpoint in (NODE, PEER, UNKNOWN_PEER):
            stack.enter_context(socket.create_server((endpoint.address, endpoint.port)))
        yield Firewall("test", nat_timeout_s=120, is_shaped=True)


def dial(source, destination, timeout_s=TIMEOUT_S):
    target = (destination.address, destination.port)
    return socket.create_connection(target, timeout_s, (source.address, 0))


@contextlib.contextmanager
def punch_hole(shaper):
    """Yields the two sockets of a simultaneous open, which may still be connecting."""
    shaper.set_link(NODE.address, replace(LINK, latency_ms=100))
    ends = [(NODE.address, 40001), (PEER.address, 40002)]
    with socket.socket() as first, socket.socket() as second:
        for end, source, target in zip((first, second), ends, reversed(ends), strict=True):
            end.bind(source)
            end.setblocking(False)
            end.connect_ex(target)
        yield first, second


def can_send(sender, receiver, timeout_s):
    try:
        for end in (sender, receiver):
            end.settimeout(timeout_s)
        sender.send(b"x")
        return receiver.recv(1) == b"x"
    except TimeoutError:
        return False


def send_datagrams(payloads):
    """Sends from NODE to PEER, and returns the receiving socket."""
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    receiver.settimeout(TIMEOUT_S)
    receiver.bind((PEER.address, PEER.port))
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((NODE.address, NODE.port))
        for payload in payloads:
            sender.sendto(payload, (PEER.address, PEER.port))
    return receiver


def wait_for_packets(shaper, packet_count):
    """Returns the counters of NODE once the shaper has delivered or dropped all the packets."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        counters = shaper.read_counters()
        link = counters["links"][NODE.address]
        if counters["packet_count"] + link["lost_count"] + link["overflow_count"] == packet_count:
            return link
        time.sleep(0.01)
    pytest.fail(f"expected {packet_count} packets: {counters}")


def test_round_trip_has_both_latencies_twice(shaper, firewall):
    shaper.set_link(NODE.address, replace(LINK, latency_ms=30))
    shaper.set_link(PEER.address, replace(LINK, latency_ms=50))
    start = time.monotonic()
    with dial(NODE, PEER):
        assert time.monotonic() - start >= 0.16
    assert shaper.read_counters()["links"][NODE.address]["sent_syn_count"] >= 1


@pytest.mark.parametrize(("endpoint", "rate"), [(NODE, "up_mbit"), (PEER, "down_mbit")])
def test_rate_limits_the_transfer(shaper, endpoint, rate):
    shaper.set_link(endpoint.address, replace(LINK, queue_ms=1000, **{rate: 2}))
    start = time.monotonic()
    with send_datagrams([bytes(972)] * 100):
        assert wait_for_packets(shaper, 100)["sent_bytes"] == 100_000
    assert time.monotonic() - start >= 0.4


def test_full_queue_drops_the_tail(shaper):
    shaper.set_link(NODE.address, replace(LINK, up_mbit=0.008, queue_ms=100))
    with send_datagrams([bytes(972)] * 50):
        assert wait_for_packets(shaper, 50)["overflow_count"] >= 45


def test_fair_queue_lets_a_sparse_flow_pass_a_backlog(shaper):
    shaper.set_link(NODE.address, replace(LINK, up_mbit=0.08, queue_ms=30_000, fair_queueing=True))
    with send_datagrams([bytes(972)] * 400) as receiver:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind((NODE.address, 0))
            sender.sendto(b"sparse", (PEER.address, PEER.port))
        assert any(receiver.recv(6) == b"sparse" for _ in range(50))
    assert shaper.read_counters()["links"][NODE.address]["sent_bytes"] < 100_000


def test_loss_has_the_configured_rate_and_jitter_does_not_reorder(shaper):
    shaper.set_link(NODE.address, replace(LINK, loss_percent=10, jitter_ms=20))
    with send_datagrams(index.to_bytes(2) for index in range(2000)) as receiver:
        lost_count = wait_for_packets(shaper, 2000)["lost_count"]
        payloads = [receiver.recv(2) for _ in range(2000 - lost_count)]
    assert 150 < lost_count < 250
    assert payloads == sorted(payloads)


@pytest.mark.parametrize("loss_percent", [0, 2])
def test_coalesced_segments_arrive_intact_and_count_as_packets(shaper, loss_percent):
    shaper.set_link(NODE.address, replace(LINK, loss_percent=loss_percent))
    payload = Random(1).randbytes(1000 * NetworkSettings().mtu)
    with socket.create_server((PEER.address, PEER.port)) as listener:
        sender, receiver = dial(NODE, PEER), listener.accept()[0]
    with ThreadPoolExecutor() as pool, sender, receiver, receiver.makefile("rb") as stream:
        receiver.settimeout(TIMEOUT_S)
        sender.settimeout(None)
        pool.submit(sender.sendall, payload)
        assert stream.read(len(payload)) == payload
    device_line = Path("/proc/thread-self/net/dev").read_text().split(f"{DEVICE}:")[1]
    frame_count = int(device_line.split()[1])
    counters = shaper.read_counters()
    assert counters["packet_count"] > 1000
    assert counters["packet_count"] > frame_count + 100


def test_stalled_shaper_makes_the_run_invalid(shaper):
    shaper.check_saturation()
    shaper.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    with send_datagrams([b"x"] * 10):
        time.sleep(0.1)
        shaper.process.send_signal(signal.SIGCONT)
        wait_for_packets(shaper, 10)
    with pytest.raises(RunError, match="saturated: of 10 packets, 10 were late"):
        shaper.check_saturation()


@pytest.mark.parametrize(
    ("reachability", "error"), [("drop", TimeoutError), ("reject", ConnectionRefusedError)]
)
def test_undialable_node_can_still_dial(firewall, reachability, error):
    firewall.set_reachabilities({NODE: reachability})
    dial(NODE, PEER).close()
    with pytest.raises(error):
        dial(PEER, NODE, SILENCE_TIMEOUT_S if error is TimeoutError else TIMEOUT_S)
    firewall.set_reachabilities({NODE: "dialable"})
    dial(PEER, NODE).close()


def test_nat_admits_only_contacted_addresses_and_keeps_them_across_rule_changes(firewall):
    firewall.set_reachabilities({NODE: "nat"})
    dial(NODE, PEER).close()
    time.sleep(SILENCE_TIMEOUT_S)
    firewall.set_reachabilities({UNKNOWN_PEER: "drop"})
    dial(PEER, NODE).close()
    with pytest.raises(TimeoutError):
        dial(UNKNOWN_PEER, NODE, SILENCE_TIMEOUT_S)


@pytest.mark.parametrize(
    ("direction", "can_send", "can_receive"),
    [("both", False, False), ("inbound", True, False), ("outbound", False, True)],
)
def test_partition_cuts_open_connections(firewall, direction, can_send, can_receive):
    def is_delivered(sender, receiver, is_expected):
        sender.send(b"x")
        receiver.settimeout(TIMEOUT_S if is_expected else SILENCE_TIMEOUT_S)
        with contextlib.suppress(TimeoutError):
            return receiver.recv(1) == b"x"
        return False

    server = Endpoint(NODE.address, 10010)
    with socket.create_server((server.address, server.port)) as listener:
        peer_socket, node_socket = dial(PEER, server), listener.accept()[0]
    with peer_socket, node_socket:
        firewall.add_partition(0, [NODE.address], direction)
        assert is_delivered(node_socket, peer_socket, can_send) == can_send
        assert is_delivered(peer_socket, node_socket, can_receive) == can_receive
    dial(PEER, UNKNOWN_PEER).close()
    firewall.heal_partition(0)
    dial(PEER, NODE).close()


def test_silent_address_neither_ends_nor_refuses_connections(firewall):
    server = Endpoint(NODE.address, 10010)
    with socket.create_server((server.address, server.port)) as listener:
        peer_socket = dial(PEER, server)
        with listener.accept()[0]:
            firewall.silence_address(NODE.address)
    peer_socket.settimeout(SILENCE_TIMEOUT_S)
    with peer_socket, pytest.raises(TimeoutError):
        peer_socket.recv(1)
    with pytest.raises(TimeoutError):
        dial(PEER, server, SILENCE_TIMEOUT_S)
    dial(PEER, UNKNOWN_PEER).close()


def test_unbound_socket_cannot_bypass_the_shaper(firewall):
    firewall.set_reachabilities({})
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((NODE.address, NODE.port), TIMEOUT_S)
    assert firewall.count_unbound_dials() == 1
    with pytest.raises(RunError, match="1 dials were reset"):
        firewall.check_unbound_dials()


def test_unbound_dial_of_administrator_is_reset_but_not_counted(firewall):
    firewall.set_reachabilities({})
    script = f"import socket; socket.create_connection(('{NODE.address}', {NODE.port}), 5)"
    command = [sys.executable, "-c", script]
    process = subprocess.run(command, group=ADMINISTRATOR_GROUP_ID, capture_output=True)
    assert b"ConnectionRefusedError" in process.stderr
    firewall.check_unbound_dials()


@pytest.mark.parametrize("reachability", ["nat", "reject"])
def test_partition_cuts_a_punched_connection(shaper, firewall, reachability):
    firewall.set_reachabilities({NODE: reachability})
    with punch_hole(shaper) as ends:
        assert can_send(*ends, TIMEOUT_S)
        firewall.add_partition(0, [NODE.address], "both")
        assert not can_send(*ends, SILENCE_TIMEOUT_S)


def test_drop_defeats_a_hole_punch(shaper, firewall):
    firewall.set_reachabilities({NODE: "drop"})
    with punch_hole(shaper) as ends:
        assert not can_send(*ends, 2 * SILENCE_TIMEOUT_S)
