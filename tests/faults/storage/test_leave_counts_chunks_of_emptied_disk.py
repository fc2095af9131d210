"""`leave` calls a node safe whose `chunks` directory, with the last copies, was replaced.

In the control, the directory is intact, and `leave` hands the chunks off.
"""

import shutil
import signal

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_leave_counts_chunks_of_emptied_disk(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    addresses = cluster.wait_for_copies(6)
    holder.stop_process(signal.SIGTERM)
    for node in other_nodes:
        node.stop_process()
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    if not IS_CONTROL:
        (holder.data_directory / "chunks").rename(directory / "disconnected-disk")
    holder.start_process()
    wait_until(holder.get_status, 60, "the holder answers")
    cluster.wait_until_active(other_nodes)
    outcome = holder.try_command("leave", "--timeout", "40s")
    lost_count = len(addresses - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and lost_count > 0,
        f"{lost_count} chunks are only on the disconnected disk; leave: "
        f"{describe_outcome(outcome)}",
    )
