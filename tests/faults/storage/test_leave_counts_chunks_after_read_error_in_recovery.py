"""Regression (P1): after a transient read error in recovery, `leave` approves deleting the only
copies.

The last holder of a file rebuilds its lost index. strace makes reads of its segment fail with EIO
for the first seconds of that start. The operator later runs `leave`, and deletes the data directory
if that succeeds. In the control no read fails.
"""

import shutil
import subprocess
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB
from harness.programs import wait_until

FAULT_DURATION_S = 5


@pytest.mark.slow
def test_leave_counts_chunks_after_read_error_in_recovery(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    link = cluster.upload_file(4 * MIB)["link"]
    addresses = cluster.wait_for_copies(6)
    for node in cluster.nodes:
        node.stop_process()
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()

    for path in holder.data_directory.glob("chunks/index.sqlite*"):
        path.unlink()
    (segment,) = holder.data_directory.glob("chunks/*.segment")
    delayed_command = ["sh", "-c", 'sleep 2; exec "$@"', "sh", *holder.process.args]
    holder.process = subprocess.Popen(delayed_command, stderr=subprocess.DEVNULL)
    injection = [] if IS_CONTROL else ["-P", segment, "-e", "inject=pread64:error=EIO"]
    tracer = subprocess.Popen(
        ["strace", "-fqq", "-o", "/dev/null", "-p", str(holder.process.pid), *injection]
    )
    time.sleep(2 + FAULT_DURATION_S)
    tracer.terminate()
    tracer.wait()
    if not holder.is_running():
        holder.start_process()
    cluster.wait_until_active()
    try:
        wait_until(
            lambda: addresses <= holder.list_chunks(), 60, "the holder lists its chunks", 0.5
        )
    except TimeoutError:
        log_message(
            holder.describe_status(),
            "; doctor exits with",
            holder.try_command("doctor").exit_status,
        )

    intact_count = len(scan_segments(holder))
    outcome = holder.try_command("leave", "--timeout", "60s")
    if outcome.exit_status != 0:
        log_message(f"leave refuses: {outcome.output['error']['message']}")
        return
    holder.stop_process()
    shutil.rmtree(holder.data_directory)
    lost_count = len(addresses - set(cluster.map_holders()))
    download = cluster.try_client_command("get", link, directory / "copy", "--retry-for", "0s")
    assert_no_bug(
        lost_count > 0,
        f"leave exited with 0 while {lost_count} of the node's {intact_count} intact chunks had no "
        f"other copy; after the deletion of the data directory, "
        f"get exits with {download.exit_status}",
    )
