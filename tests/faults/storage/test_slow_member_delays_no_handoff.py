"""The handoff of `leave` does not wait for a member with a slow downlink, at any chunk size.

A leaving node has the only copies of one large upload, or of 80 with chunks below 512 KiB. One of
the six other nodes has a `download_limit` of 64K (none in the control), so the five fast ones
suffice for the verdict.
"""

import shutil

import pytest

from harness.cluster import GROUP_SIZE, Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
@pytest.mark.parametrize(("file_count", "file_size"), [(1, 40 * MIB), (80, 450 * 1024)])
def test_slow_member_delays_no_handoff(directory, file_count, file_size):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    for _ in range(file_count):
        cluster.upload_file(file_size)
    addresses = cluster.wait_for_copies(7)
    holder.try_command("leave", "--timeout", "60s")
    for node in cluster.nodes:
        node.stop_process()
    if not IS_CONTROL:
        other_nodes[-1].settings["download_limit"] = "64K"
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    cluster.wait_until_active(other_nodes)

    holder.start_process()
    wait_until(holder.get_status, 60, "the holder answers")
    outcome = holder.try_command("leave", "--timeout", "120s")
    holders = cluster.map_holders(other_nodes)
    complete_count = sum(len(indexes) >= GROUP_SIZE for indexes in holders.values())
    assert_no_bug(
        outcome.exit_status != 0,
        f"leave: {describe_outcome(outcome)}; of {len(addresses)} chunks, {len(holders)} have "
        f"another copy and {complete_count} have {GROUP_SIZE}; {holder.describe_status()}",
    )
