"""N43: a node takes the copies that it has deleted itself for lost, and `leave` then always fails.

A power loss drops the end of index.sqlite-wal, and another program keeps the disk full. So the node
starts with its index in memory, and deletes copies for space. It is stopped, the space is freed,
and it starts again. In the control the space is freed before the stop.
"""

import multiprocessing
import os
import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.faulty_disk import fill_disk, mount_small_disk
from harness.footage import MIB
from harness.programs import wait_until

RETRY_INTERVAL_S = 0.002
LIST_UPDATE_DELAY_S = 25


@pytest.mark.slow
def test_leave_accepts_own_deletions_on_full_disk(directory):
    cluster = Cluster(directory)
    for _ in range(6):
        cluster.add_node()
    mount_small_disk(directory / "disk")
    node = cluster.add_node(data_dir=directory / "disk/node")
    cluster.wait_until_active()
    cluster.upload_file(30 * MIB)
    cluster.wait_for_copies()
    log_path = node.data_directory / "chunks/index.sqlite-wal"
    synced_size = log_path.stat().st_size
    cluster.upload_file(MIB)
    addresses = cluster.wait_for_copies()
    time.sleep(LIST_UPDATE_DELAY_S)

    node.stop_process()
    os.truncate(log_path, synced_size)
    filler_path = directory / "disk/other-program"
    filler = multiprocessing.Process(target=fill_disk, args=(filler_path, RETRY_INTERVAL_S))
    filler.start()
    wait_until(lambda: os.statvfs(directory / "disk").f_bavail < 2, 60, "the disk is full")
    node.start_process()
    wait_until(lambda: node.get_status().get("deleted_chunk_count"), 120, "a copy is deleted", 1)
    require_condition("index in memory" in node.log_path.read_text(), "the index is in memory")
    time.sleep(LIST_UPDATE_DELAY_S)
    log_message(node.describe_status())
    if not IS_CONTROL:
        node.stop_process(signal.SIGTERM)
    filler.kill()
    filler.join()
    filler_path.unlink()
    time.sleep(LIST_UPDATE_DELAY_S if IS_CONTROL else 0)
    node.stop_process(signal.SIGTERM)
    node.start_process()
    wait_until(lambda: node.get_status().get("state") == "active", 120, "the node is active", 1)
    log_message(node.describe_status())

    outcome = node.try_command("leave")
    holders = cluster.map_holders(cluster.nodes[:-1])
    require_condition(min(len(holders[address]) for address in addresses) >= 5, "5 copies exist")
    assert_no_bug(
        outcome.exit_status != 0, f"leave: {outcome.exit_status}; {node.describe_status()}"
    )
