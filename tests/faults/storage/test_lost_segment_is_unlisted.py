"""Regression (P3): a running node that finds a segment missing keeps listing that segment's other
chunks.

The segment file of one of 5 nodes is deleted. In the control the node is then restarted.
"""

import signal
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.programs import wait_until

REPAIR_TIMEOUT_S = 630


@pytest.mark.slow
def test_lost_segment_is_unlisted(directory):
    cluster = Cluster(directory)
    *_, node = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    cluster.run_client_command("put", *[cluster.create_file(3000) for _ in range(100)])
    addresses = cluster.wait_for_copies(5)
    for path in node.data_directory.glob("chunks/*.segment"):
        path.unlink()
    wait_until(
        lambda: node.get_status()["corrupt_chunk_count"],
        120,
        "a read finds the segment missing",
        0.5,
    )
    if IS_CONTROL:
        node.stop_process(signal.SIGTERM)
        node.start_process()
    start_time = time.monotonic()
    while True:
        time.sleep(30)
        missing_count = len(addresses - scan_segments(node))
        elapsed_s = time.monotonic() - start_time
        message = (
            f"{elapsed_s:.0f} s after it found the segment missing, the member lacks "
            f"{missing_count} "
            f"of {len(addresses)} chunks and lists {len(node.list_chunks())}"
        )
        log_message(message)
        if missing_count == 0 or elapsed_s > REPAIR_TIMEOUT_S:
            assert_no_bug(missing_count > 0, message)
            return
