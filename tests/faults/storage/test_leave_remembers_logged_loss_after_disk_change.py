"""Regression: `leave` forgets a loss that it has reported, once the `chunks` directory is replaced.

A node's segments, with the last copies, have a wrong owner, so `leave` refuses. The node then
starts with an empty `chunks` directory. The old disk has the intact segments, so `leave` must still
refuse. In the control, the node does not run between the change of the owner and that of the disk.
"""

import shutil
import signal

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.programs import wait_until
from harness.store_faults import UNPRIVILEGED_LAUNCHER, erase_stores

OTHER_USER_ID = 12345


def test_leave_remembers_logged_loss_after_disk_change(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    holder.launcher = UNPRIVILEGED_LAUNCHER
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    addresses = cluster.wait_for_copies(6)
    holder.stop_process(signal.SIGTERM)
    erase_stores(other_nodes)
    for node in other_nodes:
        node.start_process()

    for path in holder.data_directory.glob("chunks/*.segment"):
        shutil.chown(path, OTHER_USER_ID)
        path.chmod(0o600)
    if not IS_CONTROL:
        holder.start_process()
        wait_until(holder.get_status, 60, "the holder answers")
        cluster.wait_until_active(other_nodes)
        require_condition(
            holder.try_command("leave", "--timeout", "10s").exit_status != 0,
            "leave refuses while the segments are unreadable",
        )
        holder.stop_process(signal.SIGTERM)
    (holder.data_directory / "chunks").rename(directory / "old-disk")
    holder.start_process()
    wait_until(holder.get_status, 60, "the holder answers")
    cluster.wait_until_active(other_nodes)

    outcome = holder.try_command("leave", "--timeout", "30s")
    lost_count = len(addresses - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and lost_count > 0,
        f"{lost_count} of {len(addresses)} chunks are only on the old disk; "
        f"leave: {describe_outcome(outcome)}",
    )
