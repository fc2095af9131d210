"""Regression: `leave` called a node safe whose `chunks` directory was replaced by an older copy.

The operator copies `chunks` to a new disk while the node runs. The node receives another upload,
stops, and starts on the copy. Only the old disk has the last copies of that upload. In the control,
the copy is made after the stop.
"""

import shutil
import signal

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.programs import wait_until
from harness.store_faults import erase_stores


def test_leave_counts_chunks_missing_from_older_copy(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    chunks_directory = holder.data_directory / "chunks"
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    cluster.wait_for_copies(6)
    if not IS_CONTROL:
        shutil.copytree(chunks_directory, directory / "new-disk")
    cluster.upload_file(4 * MIB)
    addresses = cluster.wait_for_copies(6)
    holder.stop_process(signal.SIGTERM)
    if IS_CONTROL:
        shutil.copytree(chunks_directory, directory / "new-disk")
    chunks_directory.rename(directory / "old-disk")
    (directory / "new-disk").rename(chunks_directory)
    erase_stores(other_nodes)
    for node in cluster.nodes:
        node.start_process()
    wait_until(holder.get_status, 60, "the holder answers")
    cluster.wait_until_active(other_nodes)

    outcome = holder.try_command("leave", "--timeout", "40s")
    lost_count = len(addresses - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and lost_count > 0,
        f"{lost_count} of {len(addresses)} chunks are only on the old disk; "
        f"leave: {describe_outcome(outcome)}",
    )
