"""`leave` counts the damaged records that may be last copies, and no others.

The controls damage nothing.
"""

import shutil
import signal

import pytest

from harness.cluster import Cluster
from harness.cluster_node import BLOCK_SIZE
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.programs import wait_until


def create_cluster_with_stopped_holder(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    addresses = cluster.wait_for_copies(6)
    holder.stop_process(signal.SIGTERM)
    return cluster, other_nodes, holder, addresses


def delete_index(node):
    for path in node.data_directory.glob("chunks/index.sqlite*"):
        path.unlink()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["moved", "zeroed"])
def test_leave_counts_unlisted_last_copies(directory, fault):
    cluster, other_nodes, holder, addresses = create_cluster_with_stopped_holder(directory)
    for node in other_nodes:
        node.stop_process()
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    if not IS_CONTROL and fault == "moved":
        segment_path.rename(holder.data_directory / "lost+found")
    elif not IS_CONTROL:
        segment_path.write_bytes(bytes(segment_path.stat().st_size))
        delete_index(holder)
    holder.start_process()
    wait_until(holder.get_status, 60, "the holder answers")
    cluster.wait_until_active(other_nodes)
    outcome = holder.try_command("leave", "--timeout", "30s")
    sole_count = len(addresses - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and sole_count > 0,
        f"{sole_count} chunks have no other copy; leave: {describe_outcome(outcome)}",
    )
    outcome = holder.try_command("leave", "--ignore-damaged", "--timeout", "60s")
    assert_no_bug(outcome.exit_status != 0, f"--ignore-damaged: {describe_outcome(outcome)}")


@pytest.mark.slow
def test_leave_succeeds_with_one_destroyed_header(directory):
    cluster, _, holder, _ = create_cluster_with_stopped_holder(directory)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    data = bytearray(segment_path.read_bytes())
    offset = next(
        start
        for start in range(0, len(data), BLOCK_SIZE)
        if data.startswith(b"LKCH", start) and data.startswith(MIB.to_bytes(4), start + 24)
    )
    if not IS_CONTROL:
        data[offset : offset + BLOCK_SIZE] = b"x" * BLOCK_SIZE
    segment_path.write_bytes(data)
    delete_index(holder)
    holder.start_process()
    cluster.wait_until_active()
    outcome = holder.try_command("leave", "--timeout", "30s")
    assert_no_bug(outcome.exit_status != 0, f"leave: {describe_outcome(outcome)}")
