"""A node exits at every start if its recovery reads a corrupt part of a large index.

Three nodes store 34,000 chunks each, as many as 33 GiB of footage. One stops. Its disk loses the
last block of a segment, and one bit of one row of chunks/index.sqlite flips. The node must start.
In the control the flipped bit is in one of the first 32,768 rows, which the start verifies.
"""

import os
import signal

import pytest

from harness.cluster_node import BLOCK_SIZE
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until
from harness.store_faults import create_large_stores, flip_row_bit, wait_for_equal_stores

CHUNK_COUNT = 34_000
START_COUNT = 3


@pytest.mark.slow
def test_node_starts_with_large_corrupt_index(directory):
    cluster = create_large_stores(directory, CHUNK_COUNT)
    addresses = wait_for_equal_stores(cluster.nodes)
    node = cluster.nodes[-1]
    node.stop_process(signal.SIGTERM)
    flip_row_bit(node, sorted(addresses)[100 if IS_CONTROL else -100])
    segment_path = next(node.data_directory.glob("chunks/*.segment"))
    os.truncate(segment_path, segment_path.stat().st_size - BLOCK_SIZE)
    for _ in range(START_COUNT):
        node.start_process()
        wait_until(lambda: not node.is_running() or node.get_status(), 60, "start or exit", 0.5)
        if node.is_running():
            break
    assert_no_bug(
        not node.is_running(),
        f"the node runs after at most {START_COUNT} starts: {node.is_running()}; "
        f"its last message: {node.log_path.read_text().splitlines()[-1]}",
    )
