"""P3, N7: repair gets the intact chunks of a node whose disk stalls on writes within 10 minutes.

`fsfreeze` blocks all writes to the node's file system, and the other holders then lose their disks.
The chunks of another upload are corrupt on that node. In the control, the disk does not stall.
"""

import subprocess
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import corrupt_chunks, count_corrupt_chunks
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.faulty_disk import list_blocked_files, mount_small_disk
from harness.footage import MIB
from harness.store_faults import erase_stores, try_list_chunks

WITHDRAWAL_TIMEOUT_S = 70
REPAIR_TIMEOUT_S = 600


def corrupt_and_freeze(cluster, mount_point, node):
    """A stall in the index is the bug of `test_stalled_disk_serves_reads[index_write]`."""
    for _ in range(3):
        # After a thaw, the node may replace the corrupt chunks.
        cluster.wait_until_active()
        cluster.wait_for_copies(6)
        time.sleep(25)
        corrupt_chunks(node, MIB)
        if IS_CONTROL:
            return
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
        time.sleep(WITHDRAWAL_TIMEOUT_S)
        if not any("index.sqlite" in path for path in list_blocked_files(node.pid)):
            require_condition(count_corrupt_chunks(node, MIB) >= 40, "the corrupt chunks remain")
            return
        log_message("the freeze has blocked a write of the index")
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
    require_condition(False, "a freeze blocks no write of the index")


@pytest.mark.slow
def test_stalled_disk_supplies_intact_chunks(directory, stack):
    cluster = Cluster(directory)
    other_nodes = [cluster.add_node() for _ in range(5)]
    mount_small_disk(mount_point := directory / "disk")
    stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", mount_point])
    node = cluster.add_node(data_dir=mount_point / "node")
    cluster.wait_until_active()
    for _ in range(10):
        cluster.upload_file(100_000)
    cluster.wait_for_copies(6)
    intact_addresses = try_list_chunks(node)
    cluster.upload_file(40 * MIB)
    corrupt_and_freeze(cluster, mount_point, node)
    erase_stores(other_nodes)
    for other_node in other_nodes:
        other_node.start_process()

    start_time = time.monotonic()
    missing_counts = [len(intact_addresses)]
    while any(missing_counts) and time.monotonic() - start_time < REPAIR_TIMEOUT_S:
        time.sleep(5)
        missing_counts = [len(intact_addresses - try_list_chunks(other)) for other in other_nodes]
    log_message(f"the repair has run for {time.monotonic() - start_time:.0f} s")
    assert_no_bug(
        any(missing_counts),
        f"after {time.monotonic() - start_time:.0f} s, the other nodes lack {missing_counts} "
        f"of {len(intact_addresses)} intact chunks; blocked: {list_blocked_files(node.pid)}",
    )
