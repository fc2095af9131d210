"""Regression: members that had seen a holder's empty store never learned of its returned chunks.

The holder has the last copies, and five members are empty. They see its lists, and then compare
with it again while its only segment is unreadable. The same chunks return afterwards.
In the control the segment stays readable.
"""

import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import wait_until
from harness.store_faults import UNPRIVILEGED_LAUNCHER, erase_stores, try_wait_until, upload_chunks

CHUNK_SIZE = 1024 * 1024
# Longer than the interval at which a node retries the chunks that it has given up.
OUTAGE_S = 90
REPAIR_TIMEOUT_S = 120


@pytest.mark.slow
def test_repair_finds_segment_that_has_returned(directory):
    cluster = Cluster(directory)
    *members, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    upload_chunks(cluster, 8, CHUNK_SIZE)
    addresses = cluster.wait_for_copies(6)
    holder.stop_process(signal.SIGTERM)
    holder.launcher = UNPRIVILEGED_LAUNCHER
    holder.start_process()
    cluster.wait_until_active()

    erase_stores(members)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    mode = segment_path.stat().st_mode
    if not IS_CONTROL:
        segment_path.chmod(0)
    for node in members:
        node.start_process()
    time.sleep(OUTAGE_S)
    segment_path.chmod(mode)
    wait_until(lambda: holder.list_chunks() == addresses, 30, "the holder lists its chunks")

    is_repaired = try_wait_until(
        lambda: not cluster.find_incomplete_groups(addresses), REPAIR_TIMEOUT_S
    )
    require_condition(holder.list_chunks() == addresses, "the holder has all chunks")
    assert_no_bug(not is_repaired, f"a member is {members[0].describe_status()}")
