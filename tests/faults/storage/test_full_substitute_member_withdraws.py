"""Regression (P3): a node that fills up with the chunks of failed nodes stays a member and stores
no more.

15 nodes have 2 GiB each. The share of one more node as a member takes 78% of its capacity. Then 8
of the 16 nodes are killed. In the control that node has 2 GiB too.
"""

import signal
import time

import pytest

from harness.cluster import GROUP_SIZE, Cluster
from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.footage import MIB

REPAIR_TIMEOUT_S = 630
FAILED_INDICES = range(3, 11)


@pytest.mark.slow
def test_full_substitute_member_withdraws(directory):
    cluster = Cluster(directory)
    for _ in range(16):
        cluster.add_node()
    cluster.wait_until_active()
    cluster.upload_file(120 * MIB)
    addresses = cluster.wait_for_copies()
    rankings = cluster.map_members(addresses, 16).values()

    def count_memberships(node, failed_indices=()):
        return sum(
            node.index in [index for index in ranking if index not in failed_indices][:GROUP_SIZE]
            for ranking in rankings
        )

    # With so few chunks the shares vary, so this takes the node whose share will grow most.
    small_node = max(
        cluster.nodes[11:],
        key=lambda node: count_memberships(node, FAILED_INDICES) / count_memberships(node),
    )
    member_count = count_memberships(small_node)
    small_node.stop_process(signal.SIGTERM)
    small_node.start_process(capacity="2G" if IS_CONTROL else f"{round(member_count / 0.78)}M")
    cluster.wait_until_active()
    time.sleep(25)
    log_message(small_node.describe_status())
    if cluster.find_incomplete_groups(addresses):
        raise RuntimeError("a group is incomplete before the failures")

    for index in FAILED_INDICES:
        cluster.nodes[index].stop_process()
    failure_time = time.monotonic()
    # The failed nodes can be all holders of a chunk, which no repair brings back.
    lost_addresses = addresses - set(cluster.map_holders())
    log_message(f"{len(lost_addresses)} chunks have no surviving holder")
    addresses -= lost_addresses
    while True:
        time.sleep(30)
        incomplete = cluster.find_incomplete_groups(addresses)
        elapsed_s = time.monotonic() - failure_time
        log_message(f"{len(incomplete)} incomplete groups;", small_node.describe_status())
        if not incomplete:
            log_message(
                f"all {len(addresses)} chunks are on their 5 members after {elapsed_s:.0f} s"
            )
            return
        if elapsed_s > REPAIR_TIMEOUT_S:
            break
    log_message(cluster.nodes[0].describe_status())
    under_replicated_count = sum(count < GROUP_SIZE for _, count in incomplete.values())
    raise BrokenPromiseError(
        f"{elapsed_s:.0f} s after the failures {len(incomplete)} of {len(addresses)} chunks are "
        f"missing on a member, and {under_replicated_count} have under 5 copies in the network; "
        + small_node.describe_status()
    )
