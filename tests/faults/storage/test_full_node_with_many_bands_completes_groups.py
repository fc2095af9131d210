"""A node without room releases one band per attempt, and stays a member meanwhile.

Twelve nodes have 256 bands each. One restarts with a quarter of its stored bytes as its capacity,
and then an upload is saved. The other nodes have ample space, and no link is limited. Each new
chunk must be on its 5 members within 10 minutes. In the control all nodes have 16 bands.
"""

import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.store_faults import upload_small_chunks

NODE_COUNT = 12
CHUNK_SIZE = 20_000
REPAIR_TIMEOUT_S = 620


@pytest.mark.slow
def test_full_node_with_many_bands_completes_groups(directory):
    cluster = Cluster(directory, slot_count=16)
    *_, full_node = [
        cluster.add_node(positions=16 if IS_CONTROL else 256) for _ in range(NODE_COUNT)
    ]
    cluster.wait_until_active()
    upload_small_chunks(cluster, 3000, CHUNK_SIZE)
    old_addresses = cluster.wait_for_copies()
    capacity = full_node.get_status()["stored_bytes"] // 4
    full_node.stop_process(signal.SIGTERM)
    full_node.start_process(capacity=capacity)
    cluster.wait_until_active()
    upload_small_chunks(cluster, 300, CHUNK_SIZE)
    addresses = set(cluster.map_holders()) - old_addresses
    start_time = time.monotonic()
    while True:
        elapsed_s = time.monotonic() - start_time
        groups = cluster.find_incomplete_groups(addresses)
        missing_count = sum(full_node.index in indexes for indexes, _ in groups.values())
        message = (
            f"{elapsed_s:.0f} s after the upload, the full node is a member for {missing_count} "
            f"chunks that it lacks; {full_node.describe_status()}"
        )
        if missing_count == 0 or elapsed_s > REPAIR_TIMEOUT_S:
            assert_no_bug(missing_count > 0, message)
            return
        log_message(message)
        time.sleep(30)
