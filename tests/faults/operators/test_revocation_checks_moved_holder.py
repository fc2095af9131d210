"""P1: `revoke-node` must check a running holder whose address has changed since the last census.

A pause of the other nodes makes the census last over 8 s, as it does in any large network. Their
download_limit stands for a large store. In the control, the holder keeps its address.
"""

import shutil
import signal
import threading
import time

import pytest

from harness.cluster import NODE_PORT, Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.footage import MIB

PAUSE_DURATION_S = 11


@pytest.mark.slow
def test_revocation_checks_moved_holder(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    link = cluster.upload_file(60 * MIB)["link"]
    addresses = cluster.wait_for_copies()
    for node in other_nodes:
        node.stop_process()
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process(download_limit="64K")
    cluster.wait_until_active([holder])
    for _ in range(5):  # After a census without changes, the next periodic one is 10 minutes later.
        time.sleep(5)
        cluster.run_ledger_command("status")
    holder.stop_process(signal.SIGTERM)
    holder.start_process(listen=f"{holder.ip if IS_CONTROL else '127.1.77.1'}:{NODE_PORT}")
    cluster.wait_until_active([holder])
    cluster.run_client_command("get", link, directory / "copy")
    sole_count = len(addresses - set(cluster.map_holders(other_nodes)))
    require_condition(sole_count > 20, "the holder has the only copies")
    for node in other_nodes:
        node.pause()
        threading.Timer(PAUSE_DURATION_S, node.resume).start()

    try:
        cluster.run_ledger_command("revoke-node", holder.get_status()["node_id"])
        is_revoked = True
    except RuntimeError as error:
        log_message(error)
        is_revoked = False
    assert_no_bug(
        is_revoked,
        f"`get` has just read from the node, which has the only copy of {sole_count} of "
        f"{len(addresses)} chunks; revoked without --force: {is_revoked}",
    )
