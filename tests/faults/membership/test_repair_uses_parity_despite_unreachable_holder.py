"""Regression: `repair` rebuilds nothing if the client cannot reach one of a lost chunk's holders.

One data chunk of a file is corrupt on all five nodes, and its parity is intact. A firewall
separates the client from one node. In the control there is no firewall.
"""

import time

from harness.cluster_node import corrupt_chunks
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import start_cluster_with_file
from harness.footage import MIB

TAIL_SIZE = 300_000


def test_repair_uses_parity_despite_unreachable_holder(directory):
    cluster, client, link = start_cluster_with_file(directory, 2 * MIB + TAIL_SIZE)
    nodes = cluster.nodes
    if not IS_CONTROL:
        cluster.set_partition([client.ip], [nodes[-1].ip])
    for node in nodes:
        corrupt_chunks(node, TAIL_SIZE)
    start_time = time.monotonic()
    outcome = client.try_command("repair", link)
    assert_no_bug(
        outcome.exit_status != 0,
        f"repair exits with {outcome.exit_status} after {time.monotonic() - start_time:.0f} s: "
        f"{outcome.output.get('error')}",
    )
