"""Nodes behind four kinds of real NAT. The tests share a network, in order."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from harness.footage import MIB, write_random_file
from harness.namespaces import PublicNetwork
from harness.programs import wait_until

CLIP_SIZE = 6 * MIB
UPLOAD_LIMIT = 2 * MIB
POOL_CAPACITY = 25 * MIB
TRANSLATIONS = {
    "port-restricted": "masquerade",
    "symmetric": "masquerade fully-random",
    "double": "masquerade",
    "pool": "snat ip to numgen inc mod 2 map { 0: 11.4.0.2, 1: 11.4.1.2 }",
    "rejecting": "masquerade",
}


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    """The dialable nodes have a 64th of the weight, so most groups have no dialable member."""
    with ExitStack() as stack:
        network = PublicNetwork(
            stack, tmp_path_factory.mktemp("nat"), {"upload_limit": str(UPLOAD_LIMIT)}, epoch_s=5
        )
        routers, homes, nodes = {}, {}, {}
        for index, (name, translation) in enumerate(TRANSLATIONS.items(), start=1):
            routers[name] = network.internet.add_child(f"11.{index}.0")
            if name == "double":
                routers[name] = routers[name].add_home(subnet="100.64.0")
            if name == "pool":
                network.internet.run_script("ip route add 11.4.1.2 via 11.4.0.2")
                routers[name].run_script("ip address add 11.4.1.2/32 dev wan")
            verdict = "reject" if name == "rejecting" else "drop"
            homes[name] = routers[name].add_home(translation, verdict)
            nodes[name] = network.start_node(homes[name], name, positions=64)
        for node in nodes.values():
            node.wait_for_state("active")
        yield SimpleNamespace(network=network, routers=routers, homes=homes, nodes=nodes)


@pytest.mark.parametrize("name", TRANSLATIONS)
def test_node_is_relayed_and_in_every_table(world, name):
    node = world.nodes[name]
    status = node.wait_for_status(
        lambda status: (status["peer_count"], status["relay_count"]) == (9, 3), "all peers"
    )
    assert status["reachability"] == "relayed"
    diagnosis = node.try_command("doctor").require_success()
    check = next(item for item in diagnosis["checks"] if item["check"] == "reachability")
    assert diagnosis["is_reachable"]
    assert "relay" in check["message"]
    for peer in world.network.nodes:
        peer.wait_for_status(lambda status: status["peer_count"] == 9, "all peers")


def test_nodes_serve_a_client_behind_nat(world, tmp_path):
    network, home = world.network, world.homes["symmetric"]
    clip = write_random_file(tmp_path / "clip", CLIP_SIZE)
    link = network.run_client_command(home, "put", clip)["link"]
    network.run_client_command(home, "get", link, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == clip.read_bytes()
    statuses = [node.try_command("status").output for node in network.nodes]
    assert sum(status["relayed_payload_bytes"] for status in statuses) >= MIB


def test_relays_keep_their_upload_limit_and_memory_budget(world, tmp_path):
    def fetch_statuses():
        return [node.try_command("status").output for node in world.network.nodes]

    clip = write_random_file(tmp_path / "clip", CLIP_SIZE)
    start_time, first_statuses = time.monotonic(), fetch_statuses()
    with ThreadPoolExecutor() as executor:
        upload = executor.submit(
            world.network.run_client_command, world.homes["symmetric"], "put", clip
        )
        is_running = True
        while is_running:
            is_running = bool(wait([upload], timeout=0.5).not_done)
            statuses = fetch_statuses()
            relayed_bytes = [
                status["relayed_payload_bytes"] - first["relayed_payload_bytes"]
                for status, first in zip(statuses, first_statuses, strict=True)
            ]
            # A response is counted while it still waits in the pool for the upload limit.
            for byte_count, status in zip(relayed_bytes, statuses, strict=True):
                assert status["pool_used_bytes"] <= POOL_CAPACITY
                sent_bytes = byte_count - status["pool_used_bytes"]
                assert sent_bytes <= UPLOAD_LIMIT * (time.monotonic() - start_time + 1)
    assert upload.result()["link"]
    assert sum(relayed_bytes) >= CLIP_SIZE


def test_client_punches_a_hole_to_a_node_that_keeps_its_ports(world, tmp_path):
    def count_punches(name):
        return world.nodes[name].try_command("status").output["punched_connection_count"]

    old_count = count_punches("port-restricted")
    clip = write_random_file(tmp_path / "clip", CLIP_SIZE)
    link = world.network.run_client_command(world.homes["double"], "put", clip)["link"]
    world.network.run_client_command(world.homes["double"], "get", link, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == clip.read_bytes()
    assert count_punches("port-restricted") > old_count
    assert count_punches("symmetric") == 0


def test_nodes_pass_audits_and_earn(world):
    network = world.network
    node_ids = {node.try_command("status").output["node_id"] for node in world.nodes.values()}

    def list_earning_nodes():
        rows = network.run_ledger_command("nodes")["nodes"]
        rows = [row for row in rows if row["node_id"] in node_ids and row["earned_amount"] > 0]
        return rows if len(rows) == len(node_ids) else None

    for row in wait_until(list_earning_nodes, 90, "each relayed node earns"):
        assert row["passed_audit_count"] > 0


def test_node_goes_direct_once_its_port_is_forwarded(world):
    world.routers["rejecting"].forward_node_port()
    status = world.nodes["rejecting"].wait_for_status(
        lambda status: status["reachability"] == "direct", "the node is direct"
    )
    assert (status["endpoint"], status["relay_count"]) == ("11.5.0.2:7400", 0)
