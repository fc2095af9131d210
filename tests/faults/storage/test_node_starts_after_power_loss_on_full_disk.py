"""Regression: after a power loss, a node whose disk is full does not start, so it serves nothing.

The index's commits are not synced, so a power loss drops the end of index.sqlite-wal; the script
truncates it. Another program has filled the disk. In the control the disk has free space.
"""

import contextlib
import os
import time

from harness.cluster import Cluster
from harness.cluster_node import scan_segments
from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.faulty_disk import mount_tmpfs
from harness.footage import MIB


def test_node_starts_after_power_loss_on_full_disk(directory):
    cluster = Cluster(directory)
    for _ in range(4):
        cluster.add_node()
    disk = mount_tmpfs(directory / "disk", "size=64m")
    node = cluster.add_node(data_dir=disk / "node")
    cluster.wait_until_active()
    cluster.upload_file(8 * MIB)
    cluster.wait_for_copies(5)
    log_path = node.data_directory / "chunks/index.sqlite-wal"
    synced_size = log_path.stat().st_size
    cluster.upload_file(MIB)
    cluster.wait_for_copies(5)

    node.stop_process()
    os.truncate(log_path, synced_size)
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            (disk / "other-program").write_bytes(bytes(64 * MIB))
    intact_count = len(scan_segments(node))
    node.start_process()
    time.sleep(15)
    if node.is_running():
        log_message(node.describe_status())
        return
    raise BrokenPromiseError(
        f"the node has {intact_count} intact chunks, but exits: "
        f"{node.log_path.read_text().splitlines()[-1]}"
    )
