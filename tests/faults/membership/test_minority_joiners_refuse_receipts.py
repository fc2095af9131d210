"""Nodes that join in the minority of a partition stay syncing, and sign no receipts.

18 nodes store a file. Three of them, the ledger and the client are cut off from the other 15, and
three new nodes join on that side. The control starts those three before the partition, so all six
are isolated.
"""

import os

import pytest

from harness.fault_test import IS_CONTROL, BrokenPromiseError, assert_no_bug, describe_outcome
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_minority_joiners_refuse_receipts(directory):
    cluster = FirewalledCluster(directory)
    nodes = [cluster.add_node() for _ in range(21 if IS_CONTROL else 18)]
    cluster.wait_until_active()
    client, source = cluster.create_client("client"), cluster.directory / "clip"
    source.write_bytes(os.urandom(24 * MIB))
    client.run_command("put", source, "--verify")
    old_addresses = list(cluster.map_holders())

    minority, majority = nodes[:3] + nodes[18:], nodes[3:18]
    joiner_ips = [cluster.get_node_ip(index) for index in (18, 19, 20)]
    minority_ips = [*(node.ip for node in minority), *joiner_ips, cluster.ledger_ip, client.ip]
    cluster.set_partition(minority_ips, [node.ip for node in majority])
    wait_until(
        lambda: all(node.get_status().get("peer_count", 99) < len(minority) for node in minority),
        240,
        "the minority evicts the majority",
        0.5,
    )
    if not IS_CONTROL:
        minority += [cluster.add_node() for _ in range(3)]
    joiners = minority[3:]

    def count_receipts():
        return sum(node.get_status().get("receipt_count", 0) for node in minority)

    earlier_receipt_count = count_receipts()
    source.write_bytes(os.urandom(8 * MIB))
    outcome = client.try_command("put", source, "--retry-for", "150s")
    if "link" not in outcome.output:
        is_refused = (outcome.exit_status, outcome.get_error_code()) == (75, "unavailable")
        assert_no_bug(
            not is_refused or "isolated" not in outcome.output["error"]["message"],
            f"put does not fail because of the isolation: {describe_outcome(outcome)}",
        )
        assert_no_bug(count_receipts() != earlier_receipt_count, "the minority has signed receipts")
        states = {node.get_status()["state"] for node in joiners}
        assert_no_bug(states != {"active" if IS_CONTROL else "syncing"}, f"joiners are {states}")
        return
    holders = cluster.map_holders()
    members = cluster.map_members(old_addresses)
    owed = [
        (node, address) for address in members for node in joiners if node.index in members[address]
    ]
    absent_count = sum(node.index not in holders[address] for node, address in owed)
    node_ids = [node.get_status()["node_id"] for node in cluster.nodes]
    chunks = client.run_command("receipts", outcome.output["link"])["chunks"]
    outside_count = 0
    for chunk in chunks:
        (indexes,) = cluster.map_members([chunk["address"]]).values()
        member_ids = {node_ids[index] for index in indexes}
        outside_count += sum(receipt["node_id"] in member_ids for receipt in chunk["receipts"]) < 3
    raise BrokenPromiseError(
        f"6 of 21 nodes saved an upload (status {outcome.exit_status}); "
        f"{outside_count} of {len(chunks)} chunks lack 3 receipts of their close group; "
        f"the signers lack {absent_count} of the {len(owed)} older copies that they owe as members"
    )
