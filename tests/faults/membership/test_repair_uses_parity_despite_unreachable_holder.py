"""`repair` rebuilds nothing if the client cannot reach one of a lost chunk's holders.

One data chunk of a file is corrupt on all five nodes, and its parity is intact. A firewall
separates the client from one node. In the control there is no firewall.
"""

import os
import time

from harness.cluster_node import corrupt_chunks
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.programs import wait_until

TAIL_SIZE = 300_000


def test_repair_uses_parity_despite_unreachable_holder(directory):
    cluster = FirewalledCluster(directory)
    nodes = [cluster.add_node() for _ in range(5)]
    client = cluster.create_client("client")
    cluster.wait_until_active()
    source = cluster.directory / "source"
    source.write_bytes(os.urandom(2 * MIB + TAIL_SIZE))
    link = client.run_command("put", source)["link"]
    wait_until(
        lambda: min(map(len, cluster.map_holders().values())) == 5,
        60,
        "every chunk has 5 copies",
        0.5,
    )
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
