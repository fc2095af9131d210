"""Regression: `leave` refuses for last copies that read as corrupt, advises a restart, and then
approves.

The only holder's segment reads with one wrong bit in each block, as through a bad cable, and is
intact again at the end. The control omits the restart.
"""

import shutil
import signal

import pytest

from harness.cluster import Cluster
from harness.cluster_node import flip_bits, scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_restart_keeps_corrupt_last_copies(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    addresses = cluster.wait_for_copies(6)
    for node in other_nodes:
        node.stop_process()
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    flip_bits(segment_path)
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    cluster.wait_until_active(other_nodes)
    require_condition(holder.try_command("leave", "--timeout", "15s").exit_status, "leave fails")
    wait_until(lambda: "restart the node" in holder.describe_status(), 120, "the advice appears")

    if not IS_CONTROL:
        holder.stop_process(signal.SIGTERM)
        holder.start_process()
        wait_until(holder.get_status, 60, "the holder answers")
    outcome = holder.try_command("leave", "--timeout", "45s")
    reason = holder.get_status()["state_reason"]
    holder.stop_process()
    flip_bits(segment_path)
    sole_count = len(addresses & scan_segments(holder) - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and sole_count > 0,
        f"{sole_count} of {len(addresses)} chunks exist only on the holder's disk; "
        f"leave: {describe_outcome(outcome)}, '{reason}'",
    )
