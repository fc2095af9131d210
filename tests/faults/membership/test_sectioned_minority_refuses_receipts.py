"""With two sections, both sides of a partition attest, although the ledger reaches all nodes.

Two sections have 37 nodes each. A firewall resets the connections between 17 and the other 20 of
each. The ledger and the client reach both sides, and the bootstrap nodes are in the minority. In
the control, the same nodes form one section.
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
from harness.routed_layouts import count_siblings, is_attesting, poll_until, start_two_halves

MINORITY_COUNT = 17
# Covers the longest interval between two questions to the ledger, which is 40 s here.
SETTLING_DURATION_S = 60
FILE_COUNT = 12


def format_addresses(nodes):
    return "{ " + ", ".join(node.address for node in nodes) + " }"


def list_holders(nodes):
    """Returns the indexes of the nodes that hold each chunk."""
    holders = {}
    for node in nodes:
        for address in node.list_chunks():
            holders.setdefault(address, set()).add(node.index)
    return holders


@pytest.mark.slow
def test_sectioned_minority_refuses_receipts(stack, directory):
    network = start_two_halves(stack, directory, section_depth=0 if IS_CONTROL else 1)
    network.upload_file("first-clip", 1000)
    time.sleep(20)  # The census finds all nodes.
    positions = {
        node.index: [int(text, 16) for text in node.get_status()["positions"]]
        for node in network.nodes
    }
    minority, majority = network.nodes[: 2 * MINORITY_COUNT], network.nodes[2 * MINORITY_COUNT :]
    for sources, targets in ((minority, majority), (majority, minority)):
        network.add_fault_rule(
            f"ip saddr {format_addresses(sources)} ip daddr {format_addresses(targets)} "
            "meta l4proto tcp reject with tcp reset"
        )
    require_condition(
        poll_until(lambda: all(count_siblings(node) < len(minority) for node in minority), 150),
        "the minority has evicted the other side",
    )
    time.sleep(SETTLING_DURATION_S)
    minority_count, majority_count = (sum(map(is_attesting, side)) for side in (minority, majority))

    # A new home has no cache, so it starts from the bootstrap nodes.
    outcome = network.try_client_command("init", "--network", network.network_file, home="second")
    account = outcome.require_success()["account"]
    network.run_ledger_command("deposit", account, 10**9, "--reference", "second")
    misplaced_count = 0
    for index in range(FILE_COUNT):
        old_addresses = set(list_holders(network.nodes))
        path = directory / f"clip-{index}"
        path.write_bytes(os.urandom(1000))
        outcome = network.try_client_command("put", path, "--retry-for", "5s", home="second")
        log_message(f"put ends with {describe_outcome(outcome)}")
        if outcome.exit_status == 0:
            misplaced_count += any(
                len(holders & set(rank_nodes(positions, address)[:5])) < 3
                for address, holders in list_holders(network.nodes).items()
                if address not in old_addresses
            )
        if misplaced_count or minority_count == 0:
            break
    assert_no_bug(
        minority_count > 0,
        f"{minority_count} of {len(minority)} nodes of the minority and {majority_count} of "
        f"{len(majority)} of the majority attest; {misplaced_count} of "
        f"{index + 1} files were saved "
        f"with a chunk on under 3 nodes of its close group",
    )
