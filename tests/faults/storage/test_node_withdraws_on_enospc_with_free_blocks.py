"""Regression: a node whose writes fail with ENOSPC while statvfs shows free blocks stays a member.

Another program uses all inodes of one node's file system (a private tmpfs), and a file is
uploaded. In the control the inodes stay free.
"""

import itertools
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.faulty_disk import mount_tmpfs
from harness.footage import MIB

REPAIR_TIMEOUT_S = 630


def exhaust_inodes(directory):
    directory.mkdir()
    for index in itertools.count():
        try:
            (directory / str(index)).touch()
        except OSError:
            return


@pytest.mark.slow
def test_node_withdraws_on_enospc_with_free_blocks(directory):
    cluster = Cluster(directory)
    for _ in range(7):
        cluster.add_node()
    disk = mount_tmpfs(directory / "disk", "size=1g,nr_inodes=200")
    node = cluster.add_node(data_dir=disk / "node")
    cluster.wait_until_active()
    time.sleep(10)
    if not IS_CONTROL:
        exhaust_inodes(disk / "other-program")
    cluster.upload_file(20 * MIB)
    upload_time = time.monotonic()
    addresses = set(cluster.map_holders())
    while True:
        time.sleep(30)
        incomplete = cluster.find_incomplete_groups(addresses)
        elapsed_s = time.monotonic() - upload_time
        log_message(f"{len(incomplete)} incomplete groups;", node.describe_status())
        if not incomplete:
            log_message(
                f"all {len(addresses)} chunks are on their 5 members after {elapsed_s:.0f} s"
            )
            return
        if elapsed_s > REPAIR_TIMEOUT_S:
            break
    status = node.get_status()
    problems = [check for check in status["checks"] if check["verdict"] != "ok"]
    log_message(f"has_disk_failed: {status['has_disk_failed']}, failed checks: {problems}")
    raise BrokenPromiseError(
        f"{elapsed_s:.0f} s after the upload {len(incomplete)} of {len(addresses)} chunks are "
        f"missing "
        f"on a member; doctor exits with {node.try_command('doctor').exit_status}; "
        f"{node.describe_status()}"
    )
