"""Regression: a node that cannot read any chunk stays a member, signs receipts and passes `doctor`.

strace makes every read of one node's segment fail with EIO, also for new records; writes succeed.
Clients keep uploading and verifying. In the control no read fails.
"""

import subprocess
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB

ROUND_COUNT = 6


@pytest.mark.slow
def test_node_with_unreadable_disk_withdraws(directory):
    cluster = Cluster(directory)
    node = [cluster.add_node() for _ in range(6)][-1]
    cluster.wait_until_active()
    link = cluster.upload_file(20 * MIB)["link"]
    cluster.wait_for_copies(6)
    if not IS_CONTROL:
        (segment,) = node.data_directory.glob("chunks/*.segment")
        injection = ["-P", segment, "-e", "inject=pread64:error=EIO"]
        subprocess.Popen(
            ["strace", "-fqq", "-o", "/dev/null", "-p", str(node.process.pid), *injection]
        )
        time.sleep(3)
        if cluster.run_client_command("verify", link)["min_copy_count"] != 5:
            raise RuntimeError("the injected read errors have no effect")
    for _ in range(ROUND_COUNT):
        copy_count = cluster.run_client_command("verify", link)["min_copy_count"]
        time.sleep(15)
    receipt_count = node.get_status()["receipt_count"]
    cluster.upload_file(8 * MIB)
    status = node.get_status()
    assert_no_bug(
        copy_count < 6 and status["position_count"] > 0,
        f"{node.describe_status()}; it has signed {status['receipt_count'] - receipt_count} more "
        f"receipts, and doctor exits with {node.try_command('doctor').exit_status}",
    )
