"""Regression: beside nodes of release 0.4.0, both sides of a partition attested for a section.

The first section has 10 current nodes and 4 of release 0.4.0, and the second 16 of release 0.4.0.
A firewall separates the 10 from all others. The ledger and the client reach both sides.
RELEASE_0_4_BIN names the directory of that release. In the control, all nodes are current.
"""

import os
import time
from pathlib import Path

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


def add_earlier_node(network, data_directory):
    """Starts a node of release 0.4.0, or in the control a current one."""
    node = network.add_node(data_dir=data_directory, starts=False)
    if not IS_CONTROL:
        # The shell replaces the program, which is its first argument.
        program = Path(os.environ["RELEASE_0_4_BIN"], "larkspur-node")
        node.launcher = [*node.launcher, "sh", "-c", 'shift; exec "$0" "$@"', str(program)]
    node.start()
    return node


def count_misplaced_chunks(network, link, positions, side):
    """Counts the first section's chunks that `side` signed without 3 nodes of their close group."""
    side_ids = {node.get_status()["node_id"] for node in side}
    outcome = network.try_client_command("receipts", link, home="second")
    chunk_count = 0
    for chunk in outcome.require_success()["chunks"]:
        signer_ids = {receipt["node_id"] for receipt in chunk["receipts"]}
        member_ids = set(rank_nodes(positions, chunk["address"])[:5])
        if int(chunk["address"][0], 16) < 8 and signer_ids <= side_ids:
            chunk_count += len(signer_ids & member_ids) < 3
    return chunk_count


@pytest.mark.skipif("RELEASE_0_4_BIN" not in os.environ, reason="needs release 0.4.0")
@pytest.mark.slow
def test_mixed_releases_attest_on_one_side(stack, directory):
    network = RoutedNetwork(stack, directory, section_depth=1)
    first_paths, second_paths = network.register_identities(16)
    neighbors = [add_earlier_node(network, path) for path in second_paths[:16]]
    current_nodes = [network.add_node(data_dir=path) for path in first_paths[:10]]
    earlier_nodes = [add_earlier_node(network, path) for path in first_paths[10:14]]
    nodes = neighbors + current_nodes + earlier_nodes
    network.wait_for_convergence(nodes)
    network.upload_file("first-clip", 1000)
    time.sleep(30)  # The census finds all nodes.
    positions = {
        status["node_id"]: [int(text, 16) for text in status["positions"]]
        for status in (node.get_status() for node in nodes)
    }

    other_nodes = neighbors + earlier_nodes
    for sources, targets in ((current_nodes, other_nodes), (other_nodes, current_nodes)):
        network.add_fault_rule(
            f"ip saddr {format_addresses(sources)} ip daddr {format_addresses(targets)} "
            "meta l4proto tcp reject with tcp reset"
        )
    require_condition(
        poll_until(lambda: all(count_siblings(node) < len(other_nodes) for node in nodes), 150),
        "each side has evicted the other",
    )
    time.sleep(SETTLING_DURATION_S)
    network.log_statuses(current_nodes[:2] + earlier_nodes + neighbors[:2])
    current_count, earlier_count = (
        sum(map(is_attesting, side)) for side in (current_nodes, earlier_nodes)
    )

    # A new home has no cache, so it starts from the bootstrap nodes, in the second section.
    outcome = network.try_client_command("init", "--network", network.network_file, home="second")
    account = outcome.require_success()["account"]
    network.run_ledger_command("deposit", account, 10**9, "--reference", "second")
    misplaced_count = 0
    for index in range(FILE_COUNT if earlier_count else 1):
        path = directory / f"clip-{index}"
        path.write_bytes(os.urandom(1000))
        outcome = network.try_client_command("put", path, "--retry-for", "5s", home="second")
        log_message(f"put ends with {describe_outcome(outcome)}")
        if outcome.exit_status == 0:
            misplaced_count += count_misplaced_chunks(
                network, outcome.output["link"], positions, other_nodes
            )
    assert_no_bug(
        current_count > 0 and earlier_count > 0,
        f"in the first section, {current_count} of 10 nodes attest on one side and "
        f"{earlier_count} of 4 on the other; "
        f"{misplaced_count} saved chunks lack 3 receipts of their close group",
    )
