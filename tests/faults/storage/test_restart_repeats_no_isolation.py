"""Regression: a restart isolates nodes for 5 more minutes because of a loss that is over 5 minutes
old.

Five of ten nodes die. When the isolation has ended and an upload has succeeded, three of the five
survivors restart. In the control they do not.
"""

import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.programs import wait_until


def count_isolated_nodes(nodes):
    return sum(node.get_status().get("state_reason", "").startswith("isolated") for node in nodes)


@pytest.mark.slow
def test_restart_repeats_no_isolation(directory):
    cluster = Cluster(directory)
    nodes = [cluster.add_node() for _ in range(10)]
    cluster.wait_until_active()
    time.sleep(5)
    survivors = nodes[:5]
    for node in nodes[5:]:
        node.stop_process()
    wait_until(lambda: count_isolated_nodes(survivors) == 5, 120, "all survivors are isolated", 0.5)
    wait_until(lambda: count_isolated_nodes(survivors) == 0, 400, "the isolation has ended", 0.5)
    cluster.upload_file(MIB)
    time.sleep(60)
    for node in [] if IS_CONTROL else survivors[2:]:
        node.stop_process(signal.SIGTERM)
        node.start_process()
    outcome = cluster.try_client_command("put", cluster.create_file(MIB), "--retry-for", "60s")
    isolated_count = count_isolated_nodes(survivors)
    assert_no_bug(
        isolated_count > 0,
        f"{isolated_count} nodes are isolated; put exits with {outcome.exit_status}: "
        f"{outcome.output.get('error')}",
    )
