"""Regression: `leave` reports segments as missing for good, although all of them have returned.

A node starts with an empty `chunks` directory and fetches its chunks again. The operator stops it,
copies the old segments back, and deletes the index so that the node rebuilds it. In the control,
the index stays.
"""

import shutil
import signal

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.programs import wait_until

MAX_ATTEMPT_COUNT = 20


def start_node(node):
    node.start_process()
    wait_until(node.get_status, 60, "the node answers")


def list_segment_names(chunks_directory):
    return sorted(path.name for path in chunks_directory.glob("*.segment"))


def test_leave_accepts_returned_duplicate_segments(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    chunks_directory, old_directory = holder.data_directory / "chunks", directory / "old-disk"
    for _ in range(3):
        cluster.wait_until_active()
        cluster.upload_file(MIB)
        addresses = cluster.wait_for_copies(6)
        holder.stop_process(signal.SIGTERM)
        start_node(holder)
    holder.stop_process(signal.SIGTERM)
    chunks_directory.rename(old_directory)
    old_names = list_segment_names(old_directory)

    # Segment ids are random, and a rebuild keeps the duplicate in the segment with the greater id.
    shutil.copytree(holder.data_directory, directory / "snapshot")
    for _ in range(MAX_ATTEMPT_COUNT):
        shutil.rmtree(holder.data_directory)
        shutil.copytree(directory / "snapshot", holder.data_directory)
        start_node(holder)
        cluster.wait_for_copies(6)
        holder.stop_process(signal.SIGTERM)
        if list_segment_names(chunks_directory)[0] > old_names[0]:
            break
    require_condition(
        list_segment_names(chunks_directory)[0] > old_names[0], "an old segment has the least id"
    )

    for name in old_names:
        shutil.copy(old_directory / name, chunks_directory)
    if not IS_CONTROL:
        for path in chunks_directory.glob("index.sqlite*"):
            path.unlink()
    start_node(holder)
    outcome = holder.try_command("leave", "--timeout", "30s")
    require_condition(holder.list_chunks() == addresses, "the holder lists all chunks")
    require_condition(
        all(node.list_chunks() == addresses for node in other_nodes), "five others list all chunks"
    )
    reason = outcome.output["state_reason"]
    assert_no_bug(
        outcome.exit_status != 0 and "missing" in reason,
        f"no chunk is missing; leave: {describe_outcome(outcome)}: {reason}",
    )
