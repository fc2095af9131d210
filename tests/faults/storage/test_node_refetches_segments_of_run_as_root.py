"""Regression: a node keeps listing the chunks of a segment that its user cannot open.

The node of an unprivileged user runs once as root, receives an upload, and then runs as its user
again. The new segment belongs to root and has mode 0600, so the node must fetch those chunks again.
In the control, the change time of the segment is updated before the last start.
"""

import shutil
import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.programs import run_tool, wait_until
from harness.store_faults import try_wait_until

USER_ID = 12345
USER_LAUNCHER = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")
# The index records a segment as checked after two updates, which are 10 s apart.
CHECK_DURATION_S = 35
REPAIR_TIMEOUT_S = 120


@pytest.mark.slow
def test_node_refetches_segments_of_run_as_root(directory):
    cluster = Cluster(directory)
    *_, holder = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    holder.stop_process(signal.SIGTERM)
    run_tool("chown", "-R", f"{USER_ID}:{USER_ID}", holder.data_directory)
    holder.start_process()
    cluster.wait_until_active()
    cluster.upload_file(64 * MIB)
    addresses = cluster.wait_for_copies(5)
    time.sleep(CHECK_DURATION_S)
    holder.stop_process(signal.SIGTERM)
    if IS_CONTROL:
        for path in holder.data_directory.glob("chunks/*.segment"):
            path.chmod(0o600)

    network_file = directory / "network.json"
    shutil.copy(cluster.network_file, network_file)
    network_file.chmod(0o644)
    holder.launcher = USER_LAUNCHER
    holder.start_process(network=network_file)
    wait_until(holder.get_status, 60, "the holder answers")
    is_repaired = try_wait_until(
        lambda: holder.get_status().get("repair_fetched_chunk_count", 0) >= len(addresses),
        REPAIR_TIMEOUT_S,
    )
    status = holder.get_status()
    assert_no_bug(
        not is_repaired,
        f"the {status['state']} holder lists {status['chunk_count']} chunks, and has fetched "
        f"{status['repair_fetched_chunk_count']} of {len(addresses)} unreadable ones again "
        f"(timeout {REPAIR_TIMEOUT_S} s); state_reason is '{status['state_reason']}'",
    )
