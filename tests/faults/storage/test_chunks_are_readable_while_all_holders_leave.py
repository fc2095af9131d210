"""Regression (P1): chunks cannot be read if every live node is leaving, although no node has
failed.

All 5 nodes run `leave`, which tells each to keep running. A client without a peer cache then reads
the link for 240 s. In the control one node stays.
"""

import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.footage import MIB


@pytest.mark.slow
def test_chunks_are_readable_while_all_holders_leave(directory):
    cluster = Cluster(directory)
    nodes = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    source = cluster.create_file(3 * MIB)
    link = cluster.run_client_command("put", source)["link"]
    addresses = cluster.wait_for_copies(5)
    for node in nodes[1:] if IS_CONTROL else nodes:
        node.try_command("leave", "--timeout", "1s")
    time.sleep(60)
    if nodes[0].list_chunks() != addresses:
        raise RuntimeError("node 0 does not list every chunk")
    copy = directory / "copy"
    outcome = cluster.try_client_command(
        *("--network", cluster.network_file),
        *("get", link, copy, "--retry-for", "240s"),
        home="reader",
    )
    log_message(nodes[0].describe_status())
    if outcome.exit_status == 0 and copy.read_bytes() == source.read_bytes():
        log_message("the file was read")
        return
    raise BrokenPromiseError(
        f"get exits with {outcome.exit_status} although node 0 has every chunk: "
        f"{outcome.output.get('error')}"
    )
