"""O16: `leave` must not approve deleting last copies whose headers all read without their magic.

As in test_index_rebuild_keeps_corrupt_last_copies, one bit of each block reads wrong for a while.
It is in the magic; in the control it is in the proof. Other nodes have the segment's first chunks.
"""

import shutil
import signal

import pytest

from harness.cluster import Cluster
from harness.cluster_node import flip_bits, scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.programs import wait_until

BLOCK_OFFSET = 100 if IS_CONTROL else 0


@pytest.mark.slow
def test_leave_counts_last_copies_with_corrupt_magic(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(MIB)
    cluster.wait_for_copies(6)
    for node in other_nodes:
        shutil.copytree(node.data_directory / "chunks", directory / f"snapshot-{node.index}")
    cluster.upload_file(20 * MIB)
    addresses = cluster.wait_for_copies(6)
    holder.stop_process(signal.SIGTERM)
    for node in other_nodes:
        node.stop_process()
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        (directory / f"snapshot-{node.index}").rename(node.data_directory / "chunks")
        node.start_process()

    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    flip_bits(segment_path, BLOCK_OFFSET)
    flip_bits(segment_path.with_name("index.sqlite"), BLOCK_OFFSET)
    holder.start_process()
    wait_until(holder.get_status, 60, "the holder answers")
    cluster.wait_until_active(other_nodes)
    outcome = holder.try_command("leave", "--timeout", "30s")
    reason = holder.get_status()["state_reason"]
    holder.stop_process()
    flip_bits(segment_path, BLOCK_OFFSET)
    sole_count = len(addresses & scan_segments(holder) - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and sole_count > 0,
        f"{sole_count} of {len(addresses)} chunks exist only on the holder's disk; "
        f"leave: {describe_outcome(outcome)}, '{reason}'",
    )
