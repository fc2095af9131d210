"""`leave` counts a lost segment as restored once a file of its size exists.

A node with the last copies loses a segment and its index. `segment-list` is intact, so `leave`
refuses. The operator starts a restore with a program that sets the size of the file before it
writes, and that has written the first half. `leave` must not call the node safe.
In the control the program only appends, so the file has half of its size.
"""

import os
import signal

import pytest

from harness.cluster import Cluster
from harness.cluster_node import BLOCK_SIZE
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.programs import wait_until
from harness.store_faults import erase_stores


@pytest.mark.slow
def test_leave_waits_for_preallocated_segment(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(16 * MIB)
    addresses = cluster.wait_for_copies(6)
    holder.stop_process(signal.SIGTERM)
    holder.start_process()
    cluster.wait_until_active()
    holder.stop_process(signal.SIGTERM)
    erase_stores(other_nodes)

    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    backup = segment_path.read_bytes()
    for pattern in ("*.segment", "*.table", "index.sqlite*"):
        for path in holder.data_directory.glob(f"chunks/{pattern}"):
            path.unlink()
    for node in cluster.nodes:
        node.start_process()
    cluster.wait_until_active()
    require_condition(
        holder.try_command("leave", "--timeout", "10s").exit_status != 0,
        "leave refuses while the segment is missing",
    )

    block_offsets = range(0, len(backup), BLOCK_SIZE)
    offsets = [offset for offset in block_offsets if backup.startswith(b"LKCH", offset)]
    with segment_path.open("wb") as file:
        if not IS_CONTROL:
            os.ftruncate(file.fileno(), len(backup))
        file.write(backup[: offsets[len(offsets) // 2]])
        file.flush()
        wait_until(holder.list_chunks, 60, "the holder lists the restored chunks", 1)
        outcome = holder.try_command("leave", "--timeout", "70s")
    lost_count = len(addresses - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and lost_count > 0,
        f"{lost_count} of {len(addresses)} chunks have no other copy; "
        f"leave: {describe_outcome(outcome)}",
    )
