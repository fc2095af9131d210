"""Regression: a node whose released bands are at least its `positions` setting never takes a band
again.

A node with 16 positions and a small disk releases most of them. Its operator then sets `positions`
to the number that fits, and restarts it. In the control the restart keeps `positions` at 16.
"""

import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.footage import MIB
from harness.programs import wait_until

ACTIVATION_TIMEOUT_S = 300


@pytest.mark.slow
def test_released_bands_return(directory):
    cluster = Cluster(directory)
    for _ in range(10):
        node = cluster.add_node()
    cluster.wait_until_active()
    cluster.upload_file(80 * MIB)
    cluster.wait_for_copies()
    node.stop_process(signal.SIGTERM)
    node.start_process(capacity="18M")

    def has_room():
        status = node.get_status()
        return status and status["stored_bytes"] + MIB < 0.9 * status["capacity_bytes"]

    wait_until(has_room, 400, "the node has shed its excess", 0.5)
    time.sleep(30)
    log_message(node.describe_status())
    position_count = node.get_status()["position_count"]
    if not 1 <= position_count <= 8:
        raise RuntimeError(f"the node kept {position_count} positions, expected 1 to 8")
    node.stop_process(signal.SIGTERM)
    node.start_process(positions=16 if IS_CONTROL else position_count)
    try:
        wait_until(
            lambda: node.get_status().get("state") == "active", ACTIVATION_TIMEOUT_S, "active", 0.5
        )
    except TimeoutError:
        raise BrokenPromiseError(
            f"{position_count} positions fit, but {ACTIVATION_TIMEOUT_S} s after the restart: "
            + node.describe_status()
        ) from None
    log_message(node.describe_status())
