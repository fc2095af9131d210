"""Regression: both sides of a partition attested, because their histories select other ranges.

A node leaves the first section, and 3 join it later. So 10 nodes remember 14 nodes and count that
section alone, while the 3 know 13 and count it together with the 16 of the second section. A
firewall then separates the 10 from all others. The ledger and the client reach both sides. In the
control, the node leaves after the 3 have joined, so all histories are equal.
"""

import os
import time

import pytest

from harness.fault_test import (
    IS_CONTROL,
    assert_no_bug,
    describe_outcome,
    log_message,
    require_condition,
)
from harness.placement import rank_nodes
from harness.routed_layouts import count_siblings, is_attesting, poll_until
from harness.routed_network import RoutedNetwork

# Covers the longest interval between two polls of the ledger, which is 40 s here.
SETTLING_DURATION_S = 60
FILE_COUNT = 6


def format_addresses(nodes):
    return "{ " + ", ".join(node.address for node in nodes) + " }"


def count_misplaced_chunks(network, link, positions):
    """Returns how many chunks of `link` lack 3 receipts of their close group."""
    outcome = network.try_client_command("receipts", link, home="second")
    return sum(
        len(
            {receipt["node_id"] for receipt in chunk["receipts"]}
            & set(rank_nodes(positions, chunk["address"])[:5])
        )
        < 3
        for chunk in outcome.require_success()["chunks"]
        if int(chunk["address"][0], 16) < 8
    )


@pytest.mark.slow
def test_sides_count_same_range_after_departure(stack, directory):
    network = RoutedNetwork(stack, directory, section_depth=1)
    first_paths, second_paths = network.register_identities(16)
    neighbors = [network.add_node(data_dir=path) for path in second_paths[:16]]
    departed_node, *old_nodes = [network.add_node(data_dir=path) for path in first_paths[:11]]
    network.wait_for_convergence()
    if not IS_CONTROL:
        departed_node.stop()
        time.sleep(5)
    new_nodes = [network.add_node(data_dir=path) for path in first_paths[11:14]]
    if IS_CONTROL:
        network.wait_for_convergence()
        time.sleep(5)
        departed_node.stop()
    nodes = neighbors + old_nodes + new_nodes
    network.wait_for_convergence(nodes)
    network.upload_file("first-clip", 1000)
    time.sleep(30)  # The census finds all nodes.
    positions = {
        status["node_id"]: [int(text, 16) for text in status["positions"]]
        for status in (node.get_status() for node in nodes)
    }

    other_nodes = neighbors + new_nodes
    for sources, targets in ((old_nodes, other_nodes), (other_nodes, old_nodes)):
        network.add_fault_rule(
            f"ip saddr {format_addresses(sources)} ip daddr {format_addresses(targets)} "
            "meta l4proto tcp reject with tcp reset"
        )
    require_condition(
        poll_until(lambda: all(count_siblings(node) < len(other_nodes) for node in nodes), 150),
        "each side has evicted the other",
    )
    time.sleep(SETTLING_DURATION_S)
    network.log_statuses(old_nodes[:2] + new_nodes + neighbors[:2])
    old_count, new_count = (sum(map(is_attesting, side)) for side in (old_nodes, new_nodes))

    # A new home has no cache, so it starts from the bootstrap nodes, in the second section.
    outcome = network.try_client_command("init", "--network", network.network_file, home="second")
    account = outcome.require_success()["account"]
    network.run_ledger_command("deposit", account, 10**9, "--reference", "second")
    misplaced_count = 0
    for index in range(FILE_COUNT if new_count else 1):
        path = directory / f"clip-{index}"
        path.write_bytes(os.urandom(1000))
        outcome = network.try_client_command("put", path, "--retry-for", "5s", home="second")
        log_message(f"put ends with {describe_outcome(outcome)}")
        if outcome.exit_status == 0:
            misplaced_count += count_misplaced_chunks(network, outcome.output["link"], positions)
    assert_no_bug(
        old_count > 0 and new_count > 0,
        f"in the first section, {old_count} of 10 nodes attest on one side and {new_count} of 3 on "
        f"the other; {misplaced_count} saved chunks lack 3 receipts of their close group",
    )
