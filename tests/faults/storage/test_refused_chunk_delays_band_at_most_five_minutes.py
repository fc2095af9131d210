"""Regression: during uploads, a band waited without a bound for an unreadable chunk.

All copies of a small file are unreadable. A node joins, and a client uploads 50
chunks every 20 s. All bands of the joiner must be active after 5 minutes. In the control nothing is
uploaded after the join.
"""

import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB
from harness.store_faults import UNPRIVILEGED_LAUNCHER, upload_chunks

# With up to 7 nodes, the joiner is a standby for all chunks, and fetches no new ones.
NODE_COUNT = 16
# The bound is 300 s.
ACTIVATION_TIMEOUT_S = 480
UPLOAD_INTERVAL_S = 20


@pytest.mark.slow
def test_refused_chunk_delays_band_at_most_five_minutes(directory):
    cluster = Cluster(directory)
    nodes = [cluster.add_node() for _ in range(NODE_COUNT)]
    cluster.wait_until_active()
    # The unreadable chunks include this home's catalog, so later uploads use the default home.
    outcome = cluster.try_client_command("init", "--network", cluster.network_file, home="second")
    account = outcome.require_success()["account"]
    cluster.run_ledger_command("deposit", account, 10**9, "--reference", "second")
    cluster.try_client_command("put", cluster.create_file(6 * MIB), home="second").require_success()
    cluster.wait_for_copies(7)
    for node in nodes:
        node.stop_process(signal.SIGTERM)
        node.launcher = UNPRIVILEGED_LAUNCHER
    segment_paths = list(directory.glob("node-*/chunks/*.segment"))
    for node in nodes:
        node.start_process()
    cluster.wait_until_active()
    for path in segment_paths:
        path.chmod(0)

    joiner = cluster.add_node()
    start_time = time.monotonic()
    is_active = False
    while not is_active and time.monotonic() - start_time < ACTIVATION_TIMEOUT_S:
        time.sleep(UPLOAD_INTERVAL_S)
        if not IS_CONTROL:
            upload_chunks(cluster, 50, 64)
        log_message(joiner.describe_status())
        status = joiner.get_status()
        is_active = status["state"] == "active" and status["syncing_position_count"] == 0
    assert_no_bug(
        not is_active, f"after {time.monotonic() - start_time:.0f} s: {joiner.describe_status()}"
    )
