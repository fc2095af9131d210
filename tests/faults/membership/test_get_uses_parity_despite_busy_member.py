"""One member that stays busy keeps `get` from rebuilding a lost chunk.

One data chunk of a file is corrupt on all five nodes, and its parity is intact. One node answers
every chunk request with `busy`. In the control that node is switched off instead.
"""

import os
import time

import pytest

from harness.cluster_node import corrupt_chunks
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.programs import wait_until

TAIL_SIZE = 300_000


@pytest.mark.slow
def test_get_uses_parity_despite_busy_member(directory):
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
    nodes[-1].stop_process()
    if not IS_CONTROL:
        nodes[-1].start_process(behavior="endless-busy")
        cluster.wait_until_active()
    for node in nodes:
        corrupt_chunks(node, TAIL_SIZE)
    start_time = time.monotonic()
    outcome = client.try_command("get", link, cluster.directory / "copy")
    assert_no_bug(
        outcome.exit_status != 0,
        f"get exits with {outcome.exit_status} after {time.monotonic() - start_time:.0f} s: "
        f"{outcome.output.get('error')}",
    )
