"""Regression (P3): a node that declines over 6,144 standby chunks of one slot never reads the rest
of that slot's lists.

One of 7 nodes is nearly full, so it declines standby copies. One slot gets 6,500 chunks of which it
is a standby. It is then off during an upload of 20 chunks of which it is a member, at higher
addresses of that slot. In the control the slot gets 3,500 chunks. The files are small, and chosen
by their chunks' addresses, only to fill one slot without terabytes of data.
"""

import itertools
import signal
import time

import pytest

from harness.cluster import GROUP_SIZE, Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB
from harness.programs import wait_until
from harness.selected_chunks import upload_selected_chunks

REPAIR_TIMEOUT_S = 630
SLOT_COUNT = 16


def select_ranges(cluster):
    """Returns a node, and two address prefixes of one slot: it is a standby, then a member."""
    members = cluster.map_members(
        [f"{byte:02x}{part:x}".ljust(16, "0") for byte in range(256) for part in range(16)]
    )
    candidates = []
    for node, pivot in itertools.product(cluster.nodes, range(256)):
        counts = {
            byte: sum(
                node.index in members[f"{byte:02x}{part:x}".ljust(16, "0")] for part in range(16)
            )
            for byte in range(pivot & 0xF0, (pivot & 0xF0) + 16)
        }
        standby_bytes = {byte for byte, count in counts.items() if count == 0 and byte < pivot}
        member_bytes = {byte for byte, count in counts.items() if count == 16 and byte >= pivot}
        if member_bytes:
            candidates.append((node, standby_bytes, member_bytes))
    return max(candidates, key=lambda candidate: len(candidate[1]))


@pytest.mark.slow
def test_declined_list_is_read_to_its_end(directory):
    cluster = Cluster(directory, slot_count=SLOT_COUNT)
    for _ in range(7):
        cluster.add_node()
    cluster.wait_until_active()
    node, standby_bytes, member_bytes = select_ranges(cluster)
    cluster.upload_file(60 * MIB)
    groups = cluster.map_members(cluster.wait_for_copies()).values()
    node.stop_process(signal.SIGTERM)
    node.start_process(capacity=f"{round(sum(node.index in group for group in groups) / 0.8)}M")
    wait_until(
        lambda: node.get_status().get("deleted_chunk_count"),
        120,
        "the node sheds standby copies",
        0.5,
    )

    standby_count = 3500 if IS_CONTROL else 6500
    upload_selected_chunks(
        cluster, "standby", standby_count, lambda address: address[0] in standby_bytes
    )
    node.stop_process(signal.SIGTERM)
    _, addresses = upload_selected_chunks(
        cluster, "member", 20, lambda address: address[0] in member_bytes
    )
    time.sleep(90)
    node.start_process()
    start_time = time.monotonic()
    while True:
        time.sleep(30)
        status = node.get_status()
        incomplete = cluster.find_incomplete_groups(addresses)
        elapsed_s = time.monotonic() - start_time
        message = (
            f"{elapsed_s:.0f} s after the restart {len(incomplete)} of {len(addresses)} chunks are "
            f"missing on one of their {GROUP_SIZE} members, which has read "
            f"{status['reconciliation_bytes'] // MIB} MiB of lists; {node.describe_status()}"
        )
        log_message(message)
        is_repaired = not incomplete and status["syncing_position_count"] == 0
        if is_repaired or elapsed_s > REPAIR_TIMEOUT_S:
            assert_no_bug(not is_repaired, message)
            return
