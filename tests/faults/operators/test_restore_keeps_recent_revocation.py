"""O6, O14: a confirmed `revoke-node` must survive the loss of the ledger's disk right after it.

In the control, the disk is lost only after the nodes have polled the ledger.
"""

from harness.administration import restore_on_empty_disk
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until


def test_restore_keeps_recent_revocation(stack, directory):
    network = start_network(stack, directory)
    backup, node_id = network.create_backup(), network.node_ids[-1]
    network.run_command("revoke-node", node_id)
    if IS_CONTROL:
        wait_until(lambda: network.fetch_node_status(0)["peer_count"] == 5, 120, "it is evicted")
    network.ledgers[0].kill()
    restore_on_empty_disk(network, backup)
    network.run_command("reconcile", "--no-payouts")
    [row] = [row for row in network.run_command("nodes")["nodes"] if row["node_id"] == node_id]
    assert_no_bug(not row["is_revoked"], f"after `reconcile`, the revoked node is {row['state']}")
