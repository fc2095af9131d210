"""Regression: one member that stays busy keeps `get` from rebuilding a lost chunk.

One data chunk of a file is corrupt on all five nodes, and its parity is intact. One node answers
every chunk request with `busy`. In the control that node is switched off instead.
"""

import time

import pytest

from harness.cluster_node import corrupt_chunks
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import start_cluster_with_file
from harness.footage import MIB

TAIL_SIZE = 300_000


@pytest.mark.slow
def test_get_uses_parity_despite_busy_member(directory):
    cluster, client, link = start_cluster_with_file(directory, 2 * MIB + TAIL_SIZE)
    nodes = cluster.nodes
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
