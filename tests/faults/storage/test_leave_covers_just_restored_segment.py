"""The verdict of `leave` covers a segment that was restored since the last periodic check."""

import shutil

from harness.cluster import Cluster
from harness.fault_test import assert_no_bug, describe_outcome
from harness.footage import MIB


def test_leave_covers_just_restored_segment(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    addresses = cluster.wait_for_copies(6)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    backup = segment_path.read_bytes()
    for node in cluster.nodes:
        node.stop_process()
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    cluster.wait_until_active()
    holder.try_command("leave", "--timeout", "120s")  # The next verdict is then immediate.

    segment_path.write_bytes(backup)
    outcome = holder.try_command("leave", "--timeout", "120s")
    sole_count = len(addresses - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        sole_count > 0,
        f"{sole_count} chunks have no other copy; leave: {describe_outcome(outcome)}",
    )
