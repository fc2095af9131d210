"""`leave` misses the loss of the newest segment's end if the index is lost too.

A node with the last copies stops by SIGTERM. Its newest segment loses the second half of its
records, and its index is lost. `segment-list` is intact. `leave` must not call the node safe.
In the control the node restarts once before the same damage.
"""

import os
import shutil
import signal

import pytest

from harness.cluster import Cluster
from harness.cluster_node import BLOCK_SIZE
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_leave_counts_shortened_newest_segment(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(24 * MIB)
    addresses = cluster.wait_for_copies(6)
    holder.stop_process(signal.SIGTERM)
    if IS_CONTROL:
        holder.start_process()
        cluster.wait_until_active()
        holder.stop_process(signal.SIGTERM)
    for node in other_nodes:
        node.stop_process()
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()

    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    data = segment_path.read_bytes()
    block_offsets = range(0, len(data), BLOCK_SIZE)
    offsets = [offset for offset in block_offsets if data.startswith(b"LKCH", offset)]
    os.truncate(segment_path, offsets[len(offsets) // 2])
    for path in holder.data_directory.glob("chunks/index.sqlite*"):
        path.unlink()
    require_condition((holder.data_directory / "chunks/segment-list").exists(), "the list exists")
    holder.start_process()
    wait_until(holder.get_status, 60, "the holder answers")
    cluster.wait_until_active(other_nodes)

    outcome = holder.try_command("leave", "--timeout", "40s")
    lost_count = len(addresses - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and lost_count > 0,
        f"{lost_count} of {len(addresses)} chunks have no other copy; "
        f"leave: {describe_outcome(outcome)}",
    )
