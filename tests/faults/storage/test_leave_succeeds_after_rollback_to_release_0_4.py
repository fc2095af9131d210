"""Regression: `leave` reported a segment as missing that 0.4.0 (in RELEASE_0_4_BIN) had deleted.

A node goes back to 0.4.0, deletes chunks for lack of space until a segment is empty, and is
upgraded again. In the control, the current release deletes the chunks.
"""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.programs import wait_until

SEGMENT_COUNT = 8


def count_segments(node):
    return len(list(node.data_directory.glob("chunks/*.segment")))


@pytest.mark.skipif("RELEASE_0_4_BIN" not in os.environ, reason="needs release 0.4.0")
@pytest.mark.slow
def test_leave_succeeds_after_rollback_to_release_0_4(directory):
    cluster = Cluster(directory)
    *_, node = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    for _ in range(SEGMENT_COUNT):
        node.stop_process(signal.SIGTERM)
        node.start_process()
        cluster.wait_until_active()
        cluster.upload_file(1024)
        cluster.wait_for_copies(7)
    cluster.upload_file(4 * MIB)
    node.stop_process(signal.SIGTERM)
    segment_count = count_segments(node)

    node.settings["min_free_space"] = "1000T"
    command = node.build_command()
    if not IS_CONTROL:
        command[0] = str(Path(os.environ["RELEASE_0_4_BIN"], "larkspur-node"))
    with node.log_path.open("ab") as log:
        node.process = subprocess.Popen(command, stdout=log, stderr=log)
    wait_until(lambda: count_segments(node) < segment_count, 300, "a segment is deleted", 1)
    node.stop_process(signal.SIGTERM)
    node.start_process(min_free_space="1M")
    wait_until(node.get_status, 60, "the node answers")

    outcome = node.try_command("leave", "--timeout", "30s")
    reason = outcome.output["state_reason"]
    assert_no_bug(
        outcome.exit_status != 0 and "missing" in reason,
        f"no segment was lost; leave: {describe_outcome(outcome)}: {reason}",
    )
