"""Regression: joiners with a slow downlink keep `leave` from finishing, although it has nothing to
send.

Eight fast nodes have all seven copies of every chunk. Four nodes with a download_limit of 64K join,
and one fast node runs `leave`. In the control the joiners have no limit.
"""

import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB

LEAVE_TIMEOUT_S = 300


@pytest.mark.slow
def test_leave_finishes_despite_slow_joiners(directory):
    cluster = Cluster(directory)
    nodes = [cluster.add_node() for _ in range(8)]
    cluster.wait_until_active()
    cluster.upload_file(60 * MIB)
    cluster.wait_for_copies()
    for _ in range(4):
        cluster.add_node(download_limit="off" if IS_CONTROL else "64K")
    time.sleep(15)
    start_time = time.monotonic()
    outcome = nodes[-1].try_command("leave", "--timeout", f"{LEAVE_TIMEOUT_S}s")
    duration_s = time.monotonic() - start_time
    log_message("busy answers:", [node.get_status()["busy_response_count"] for node in nodes])
    copy_count = min(map(len, cluster.map_holders(nodes[:-1]).values()))
    assert_no_bug(
        outcome.exit_status != 0,
        f"every chunk has {copy_count} or more other copies; "
        f"leave exits with {outcome.exit_status} "
        f"after {duration_s:.0f} s: {outcome.output.get('error')}",
    )
