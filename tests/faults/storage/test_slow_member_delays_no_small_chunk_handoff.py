"""`leave` waits for a slow member if no chunk exceeds 512 KiB, because no push is timed.

A leaving node has the only copies of 80 small uploads. One of the six other nodes has a
`download_limit` of 64K (none in the control), so the five fast ones suffice for the verdict.
"""

import shutil

import pytest

from harness.cluster import GROUP_SIZE, Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import wait_until


@pytest.mark.slow
def test_slow_member_delays_no_small_chunk_handoff(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    for _ in range(80):
        cluster.upload_file(450 * 1024)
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
