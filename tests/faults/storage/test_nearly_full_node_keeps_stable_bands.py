"""Regression: a nearly full node releases a band and takes it back without end, in an idle network.

30 nodes have 2 positions each. The share of one as a member takes about 95% of its capacity. With
The control that share takes 80%.
"""

import signal
import time

import pytest

from harness.cluster import GROUP_SIZE, Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB

OBSERVATION_S = 300
MAX_RELEASE_COUNT = 3


@pytest.mark.slow
def test_nearly_full_node_keeps_stable_bands(directory):
    cluster = Cluster(directory)
    nodes = [cluster.add_node(positions=1) for _ in range(30)]
    cluster.wait_until_active()

    def map_positions():
        return {
            node: [int(text[:16], 16) for text in node.get_status()["positions"]] for node in nodes
        }

    first_band_positions = map_positions()
    for node in nodes:
        node.stop_process(signal.SIGTERM)
        node.start_process(positions=2)
    cluster.wait_until_active()
    positions = map_positions()
    cluster.upload_file(150 * MIB)
    targets = [int(address[:16], 16) for address in cluster.wait_for_copies()]
    distances = {
        node: [min(map(target.__xor__, positions[node])) for target in targets] for node in nodes
    }

    def list_ranks(node, own_positions):
        return [
            sum(distances[other][index] < own_distance for other in nodes if other is not node)
            for index, target in enumerate(targets)
            for own_distance in [min(map(target.__xor__, own_positions))]
        ]

    def count_memberships(node):
        return sum(rank < GROUP_SIZE for rank in list_ranks(node, positions[node]))

    def count_retained(node):
        """Counts the node's chunks as a member that it still owes with only its first band."""
        ranks = zip(
            list_ranks(node, positions[node]),
            list_ranks(node, first_band_positions[node]),
            strict=False,
        )
        return sum(before < GROUP_SIZE and after < 7 for before, after in ranks)

    # With so few chunks the bands differ, so this takes the node whose second band has the most.
    fractions = {node: (count_retained(node) + 1) / (count_memberships(node) + 1) for node in nodes}
    log_message("owed fractions after a release:", sorted(round(x, 2) for x in fractions.values()))
    node = min(nodes, key=fractions.get)
    capacity = int(count_memberships(node) * MIB / (0.8 if IS_CONTROL else 0.98))
    node.stop_process(signal.SIGTERM)
    node.start_process(capacity=capacity)
    for _ in range(OBSERVATION_S // 30):
        time.sleep(30)
        log_message(node.describe_status())
    release_count = node.log_path.read_text().count("releasing a position")
    assert_no_bug(
        release_count > MAX_RELEASE_COUNT,
        f"in {OBSERVATION_S} s without uploads or failures the node released a position "
        f"{release_count} times; {node.describe_status()}",
    )
