"""`leave` must not approve the loss of last copies that the outer `segment-list` still shows.

All holders lose a segment, and log that. One of them then also loses `chunks/damaged-records`.
In the control, it keeps that file.
"""

import signal

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB


@pytest.mark.slow
def test_leave_counts_lost_segment_without_damage_log(directory):
    cluster = Cluster(directory)
    *_, node = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    cluster.wait_for_copies(7)
    for member in cluster.nodes:
        member.stop_process(signal.SIGTERM)
    for member in cluster.nodes:
        for path in member.data_directory.glob("chunks/*"):
            if path.suffix in (".segment", ".table"):
                path.unlink()
        member.start_process()
    cluster.wait_until_active()
    require_condition(not cluster.map_holders(), "all chunks are lost")

    node.stop_process(signal.SIGTERM)
    if not IS_CONTROL:
        (node.data_directory / "chunks/damaged-records").unlink()
    node.start_process()
    cluster.wait_until_active()
    outcome = node.try_command("leave", "--timeout", "70s")
    assert_no_bug(
        outcome.exit_status == 0,
        f"leave after the loss of last copies: {describe_outcome(outcome)}, "
        f"{outcome.output['state_reason']}",
    )
