"""Regression (P3): a node whose disk another program keeps full deletes nothing and stays a member.

One of 12 nodes has its own ext4 image. Another program fills that, and retries every 2 ms after
ENOSPC. A file is then uploaded. In the control the program fills the disk once and ends.
"""

import threading
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.faulty_disk import fill_disk, mount_small_disk
from harness.footage import MIB

REPAIR_TIMEOUT_S = 630
RETRY_INTERVAL_S = 0.002


@pytest.mark.slow
def test_node_with_full_disk_hands_off(directory):
    cluster = Cluster(directory)
    other_nodes = [cluster.add_node() for _ in range(11)]
    mount_small_disk(directory / "disk")
    node = cluster.add_node(data_dir=directory / "disk/node")
    cluster.wait_until_active()
    cluster.upload_file(40 * MIB)
    cluster.wait_for_copies()
    arguments = (directory / "disk/other-program", None if IS_CONTROL else RETRY_INTERVAL_S)
    threading.Thread(target=fill_disk, args=arguments, daemon=True).start()
    time.sleep(30)
    cluster.upload_file(15 * MIB)
    upload_time = time.monotonic()
    addresses = set(cluster.map_holders(other_nodes))
    while True:
        time.sleep(30)
        incomplete = cluster.find_incomplete_groups(addresses)
        elapsed_s = time.monotonic() - upload_time
        message = (
            f"{elapsed_s:.0f} s after the upload {len(incomplete)} of {len(addresses)} chunks are "
            f"missing on a member; {node.describe_status()}"
        )
        log_message(message)
        if not incomplete or elapsed_s > REPAIR_TIMEOUT_S:
            assert_no_bug(incomplete, message)
            return
