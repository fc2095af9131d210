"""Regression (P1): `revoke-node` skips its check for a leaving node that the ledger's census has
lost.

A leaving node has the only copies of a file, and clients read from it. The other nodes'
download_limit stands for a large store. The ledger or that node restarts, except in the control.
"""

import shutil
import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import (
    IS_CONTROL,
    assert_no_bug,
    describe_outcome,
    log_message,
    require_condition,
)
from harness.footage import MIB


@pytest.mark.parametrize("restarted_program", ["ledger", "node"])
def test_revocation_checks_leaving_holder(directory, restarted_program):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    link = cluster.upload_file(100 * MIB)["link"]
    addresses = cluster.wait_for_copies(5)
    cluster.run_ledger_command("status")
    holder.try_command("leave", "--timeout", "3s")
    for node in other_nodes:
        node.stop_process()
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process(download_limit="64K")
    cluster.wait_until_active(other_nodes)
    if not IS_CONTROL and restarted_program == "ledger":
        cluster.ledger.stop()
        cluster.ledger.start()
    elif not IS_CONTROL:
        holder.stop_process(signal.SIGTERM)
        cluster.run_ledger_command("status")  # Runs a census at once.
        holder.start_process()
    time.sleep(15)
    status = holder.get_status()
    sole_count = len(addresses - set(cluster.map_holders(other_nodes)))
    require_condition(status["is_leaving"] and sole_count > 20, "the holder has the only copies")

    try:
        cluster.run_ledger_command("revoke-node", status["node_id"])
        is_revoked = True
    except RuntimeError as error:
        log_message(error)
        is_revoked = False
    if is_revoked:
        time.sleep(150)  # The other nodes learn of the revocation.
    outcome = cluster.try_client_command("get", link, directory / "copy", "--retry-for", "30s")
    assert_no_bug(
        is_revoked or outcome.exit_status != 0,
        f"the node had the only copy of {sole_count} of {len(addresses)} chunks; "
        f"revoked without --force: {is_revoked}; get: {describe_outcome(outcome)}",
    )
