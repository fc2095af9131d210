"""Regression: repair forgot a chunk that one source had refused, once the other source had left.

Two holders have the last copies, and five members are empty. One holder has a slow uplink. The
other cannot read its segment for a few seconds, and then recovers. The slow one gets SIGTERM.
The members must fetch the remaining chunks from the holder that has recovered.
In the control the reads do not fail.
"""

import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.store_faults import UNPRIVILEGED_LAUNCHER, erase_stores, try_wait_until, upload_chunks

CHUNK_COUNT = 48
CHUNK_SIZE = 256 * 1024
READ_ERROR_DURATION_S = 15
# The bound of a repair that no link limits.
REPAIR_TIMEOUT_S = 120


@pytest.mark.slow
def test_repair_returns_to_source_that_refused_once(directory):
    cluster = Cluster(directory)
    *members, slow_holder, holder = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    upload_chunks(cluster, CHUNK_COUNT, CHUNK_SIZE)
    addresses = cluster.wait_for_copies(7)
    for node in (slow_holder, holder):
        node.stop_process(signal.SIGTERM)
    holder.launcher = UNPRIVILEGED_LAUNCHER
    holder.start_process()
    slow_holder.start_process(upload_limit="64K")
    cluster.wait_until_active()

    erase_stores(members)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    mode = segment_path.stat().st_mode
    if not IS_CONTROL:
        segment_path.chmod(0)
    for node in members:
        node.start_process()
    time.sleep(READ_ERROR_DURATION_S)
    segment_path.chmod(mode)
    time.sleep(5)
    slow_holder.stop_process(signal.SIGTERM)

    is_repaired = try_wait_until(
        lambda: not cluster.find_incomplete_groups(addresses), REPAIR_TIMEOUT_S
    )
    require_condition(holder.list_chunks() == addresses, "the holder has all chunks")
    single_count = sum(len(indexes) == 1 for indexes in cluster.map_holders().values())
    assert_no_bug(
        not is_repaired,
        f"{len(cluster.find_incomplete_groups(addresses))} of {len(addresses)} groups are "
        f"incomplete, and {single_count} chunks have one copy; {members[0].describe_status()}",
    )
