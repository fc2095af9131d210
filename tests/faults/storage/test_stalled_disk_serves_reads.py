"""N7, N19, P1: a node whose disk stalls on writes serves no reads, although the disk can read.

`fsfreeze` blocks all writes to the node's file system, and the other holders then lose their disks.
- `index_write`: the stall begins during an upload, and the first write that it blocks is one of the
  index. In the control it is one of a segment.
- `corrupt_chunk`: the stall begins while the node is idle, and one chunk of another upload is
  corrupt. In the control that chunk is intact.
"""

import subprocess
import threading
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import corrupt_chunks
from harness.fault_test import (
    IS_CONTROL,
    assert_no_bug,
    describe_outcome,
    log_message,
    require_condition,
)
from harness.faulty_disk import list_blocked_files, mount_small_disk
from harness.footage import MIB
from harness.store_faults import erase_stores

WITHDRAWAL_TIMEOUT_S = 70
FILE_SIZE = 300_000


def freeze_at_write(mount_point, node, suffix, upload):
    """Repeats the freeze during `upload` until it blocks a write to a file with `suffix`."""
    attempt_count = 0
    while upload.is_alive():
        attempt_count += 1
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
        time.sleep(0.1)
        if any(path.endswith(suffix) for path in list_blocked_files(node.pid)):
            return log_message(f"freeze {attempt_count} has blocked a write to *{suffix}")
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
    require_condition(False, f"a freeze blocks a write to *{suffix}")


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger", [pytest.param("index_write", marks=pytest.mark.known_bug), "corrupt_chunk"]
)
def test_stalled_disk_serves_reads(directory, stack, trigger):
    cluster = Cluster(directory)
    other_nodes = [cluster.add_node() for _ in range(5)]
    mount_small_disk(mount_point := directory / "disk")
    stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", mount_point])
    node = cluster.add_node(data_dir=mount_point / "node")
    cluster.wait_until_active()
    link = cluster.upload_file(FILE_SIZE)["link"]
    cluster.wait_for_copies(6)

    if trigger == "index_write":
        upload = threading.Thread(target=cluster.upload_file, args=(60 * MIB,))
        upload.start()
        freeze_at_write(mount_point, node, ".segment" if IS_CONTROL else "-wal", upload)
        upload.join()
    else:
        other_link = cluster.upload_file(MIB)["link"]
        cluster.wait_for_copies(6)
        time.sleep(25)
        if not IS_CONTROL:
            corrupt_chunks(node, MIB)
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    time.sleep(WITHDRAWAL_TIMEOUT_S)
    log_message(node.describe_status())
    erase_stores(other_nodes)
    if trigger == "corrupt_chunk":
        for other_node in other_nodes:
            other_node.start_process()
        cluster.try_client_command("get", other_link, directory / "other", "--retry-for", "60s")
        erase_stores(other_nodes)
    for other_node in other_nodes:
        other_node.start_process()
    time.sleep(20)

    outcome = cluster.try_client_command("get", link, directory / "copy", "--retry-for", "60s")
    counts = [other_node.get_status().get("chunk_count") for other_node in other_nodes]
    assert_no_bug(
        outcome.exit_status,
        f"get: {describe_outcome(outcome)}; the other nodes have {counts} chunks; "
        f"{node.describe_status()}",
    )
