"""Regression: nodes signed in the place of active siblings that only they could not dial.

A routing fault separates a client and 3 of 17 nodes from 4 others. The other 10 and the ledger
reach all nodes. The 3 then restart, or the 4 join. A failed dial ended a sibling's rank, and its
detour started only a minute later. In the control, the fault separates only the client from the 4.
"""

import time

import pytest

from harness.fault_test import (
    IS_CONTROL,
    assert_no_bug,
    describe_outcome,
    log_message,
    require_condition,
)
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import write_random_file
from harness.programs import wait_until
from harness.selected_chunks import find_anchor_name

CHUNK_COUNT = 200
CHUNK_SIZE = 256
# The documented bound for a node that needs a detour.
UPLOAD_DURATION_S = 180


def is_attesting(node):
    status = node.get_status()
    return status.get("state") == "active" and not status["state_reason"]


def write_small_chunks(source):
    for index in range(CHUNK_COUNT):
        write_random_file(source / f"{index:03}" / find_anchor_name(CHUNK_SIZE), CHUNK_SIZE)
    return source


@pytest.mark.slow
@pytest.mark.parametrize("trigger", ["join", "restart"])
def test_unreached_sibling_keeps_its_rank(directory, trigger):
    cluster = FirewalledCluster(directory)
    for _ in range(10):
        cluster.add_node()
    signers = [cluster.add_node(positions=64) for _ in range(3)]
    if trigger == "restart":
        for _ in range(4):
            cluster.add_node(positions=64)
    cluster.wait_until_active()
    client = cluster.create_client("client")
    client.run_command("put", write_small_chunks(directory / "first"))

    ips = [client.ip, *(node.ip for node in signers if not IS_CONTROL)]
    cluster.set_partition(ips, [cluster.get_node_ip(index) for index in range(13, 17)])
    if trigger == "join":
        for _ in range(4):
            cluster.add_node(positions=64)
    else:
        for node in signers:
            node.stop_process()
            node.start_process()
    log_message(f"{trigger} has begun")
    wait_until(lambda: all(map(is_attesting, cluster.nodes)), 300, "all nodes attest", 0.5)
    log_message("all nodes attest")
    cluster.fetch_positions()
    indexes = {node.get_status()["node_id"]: node.index for node in cluster.nodes}

    misplaced, chunk_count = [], 0
    deadline = time.monotonic() + (20 if IS_CONTROL else UPLOAD_DURATION_S)
    while not misplaced and time.monotonic() < deadline:
        source = write_small_chunks(directory / f"card-{time.monotonic_ns()}")
        outcome = client.try_command("put", source, "--retry-for", "60s")
        if "link" not in outcome.output:
            log_message(f"put ends with {describe_outcome(outcome)}")
            continue
        statuses = [node.get_status() for node in cluster.nodes]
        # A node that a third of its sample cannot dial becomes relayed, and catches up again.
        inactive_indexes = {
            index for index, status in enumerate(statuses) if status["state"] != "active"
        }
        cluster.wait_until_active()
        require_condition(
            all(cluster.nodes[index].get_status()["relays"] for index in inactive_indexes),
            "only a node that becomes relayed leaves its groups",
        )
        chunks = client.run_command("receipts", outcome.output["link"])["chunks"]
        groups = cluster.map_members(chunk["address"] for chunk in chunks)
        for chunk in chunks:
            signer_indexes = {indexes[receipt["node_id"]] for receipt in chunk["receipts"]}
            group = groups[chunk["address"]]
            # The next node rightly signs in the place of an inactive one.
            if len((signer_indexes | inactive_indexes) & set(group)) < 3:
                misplaced.append(f"signers {sorted(signer_indexes)}, group {group}")
        chunk_count += len(chunks)
        log_message(len(misplaced), "misplaced; peers", [item["peer_count"] for item in statuses])
    require_condition(chunk_count, "an upload succeeds")
    assert_no_bug(
        misplaced,
        f"{len(misplaced)} of {chunk_count} saved chunks lack 3 receipts of their close group: "
        f"{misplaced[:4]}",
    )
