"""Regression: the status of a leaving node reported more checked chunks than the node had.

The node starts to leave while only four others run, so its first passes prove nothing. Then a fifth
joins. In the control, that node has joined before `leave` starts.
"""

import re
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.store_faults import upload_small_chunks

TIMEOUT_S = 120


@pytest.mark.slow
def test_leave_counts_each_checked_chunk_once(directory):
    cluster = Cluster(directory)
    *_, leaving_node = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    upload_small_chunks(cluster, 500, 1000)
    cluster.wait_for_copies(5)
    if IS_CONTROL:
        cluster.wait_until_active([cluster.add_node()])
    leaving_node.try_command("leave", "--timeout", "10s")
    if not IS_CONTROL:
        cluster.add_node()

    counts, deadline = {(0, 0)}, time.monotonic() + TIMEOUT_S
    while "safe to switch off" not in (reason := leaving_node.get_status()["state_reason"]):
        require_condition(time.monotonic() < deadline, f"the handoff ends: {reason}")
        if match := re.search(r"(\d+) of (\d+) are checked", reason):
            counts.add((int(match[1]), int(match[2])))
    checked_count, chunk_count = max(counts)
    assert_no_bug(checked_count > chunk_count, f"{checked_count} of {chunk_count} are checked")
