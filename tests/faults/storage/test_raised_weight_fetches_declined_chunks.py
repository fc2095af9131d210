"""A node that declines standby copies activates new bands without their chunks.

One of seven nodes is nearly full, so it holds only its copies as a member and declines others.
`publish` raises max_position_count, and the node gains bands while it runs. It must fetch the
chunks of which it has become a member, or release the bands.
In the control the node restarts after it has adopted the parameter.
"""

import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import wait_until
from harness.store_faults import try_wait_until, upload_chunks

CHUNK_COUNT = 300
CHUNK_SIZE = 256 * 1024
POSITION_COUNT = 128
# Lets the comparisons that follow a restart end.
SETTLING_DELAY_S = 20
# The bound of a repair that no link limits.
REPAIR_TIMEOUT_S = 120


@pytest.mark.slow
def test_raised_weight_fetches_declined_chunks(directory):
    cluster = Cluster(directory, max_position_count=64)
    for _ in range(6):
        cluster.add_node(positions=64)
    node = cluster.add_node(positions=POSITION_COUNT)
    cluster.wait_until_active()
    upload_chunks(cluster, CHUNK_COUNT, CHUNK_SIZE)
    addresses = cluster.wait_for_copies(7)

    stored_bytes = node.get_status()["stored_bytes"]
    node.stop_process(signal.SIGTERM)
    node.start_process(capacity=int(stored_bytes * 0.97))
    wait_until(lambda: node.get_status().get("deleted_chunk_count"), 120, "it deletes copies", 1)
    time.sleep(10)
    # The node takes standby copies again only below 70% of its capacity.
    node.stop_process(signal.SIGTERM)
    node.start_process(capacity=int(stored_bytes * 1.1))
    cluster.wait_until_active()
    time.sleep(SETTLING_DELAY_S)
    require_condition(node.list_chunks() < addresses, "the node declines standby copies")
    require_condition(not cluster.find_incomplete_groups(addresses), "all groups are complete")

    cluster.run_ledger_command("publish", "--param", "max_position_count=256")
    wait_until(lambda: node.get_status()["position_count"] > 64, 600, "the node gains bands", 1)
    if IS_CONTROL:
        node.stop_process(signal.SIGTERM)
        node.start_process()
    cluster.wait_until_active()
    is_repaired = try_wait_until(
        lambda: not cluster.find_incomplete_groups(addresses), REPAIR_TIMEOUT_S, interval_s=10
    )
    assert_no_bug(
        not is_repaired,
        f"{len(cluster.find_incomplete_groups(addresses))} of {len(addresses)} groups are "
        f"incomplete; {node.describe_status()}",
    )
