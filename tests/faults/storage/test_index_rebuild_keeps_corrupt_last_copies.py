"""Regression: `leave` approves deleting last copies if the fault that corrupts them also corrupts
the index.

The only holder starts while its segment and index read with one wrong bit in each block, as through
a bad cable. The segment is intact again at the end. In the control, the index reads correctly.
"""

import shutil
import signal

import pytest

from harness.cluster import Cluster
from harness.cluster_node import flip_bits, scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_index_rebuild_keeps_corrupt_last_copies(directory):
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

    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    flip_bits(segment_path)
    if not IS_CONTROL:
        flip_bits(segment_path.with_name("index.sqlite"))
    holder.start_process()
    wait_until(holder.get_status, 60, "the holder answers")
    cluster.wait_until_active(other_nodes)
    outcome = holder.try_command("leave", "--timeout", "30s")
    reason = holder.get_status()["state_reason"]
    holder.stop_process()
    flip_bits(segment_path)
    sole_count = len(addresses & scan_segments(holder) - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and sole_count > 0,
        f"{sole_count} of {len(addresses)} chunks exist only on the holder's disk; "
        f"leave: {describe_outcome(outcome)}, '{reason}'",
    )
