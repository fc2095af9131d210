"""A revocation just before a restore without the log gives no older project.

Three of five nodes have signed the receipts of a rename since the backup, and are off from then
on. One of them is revoked before the log is lost. In the control, no node is revoked.
"""

import time

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.footage import write_random_file

ABSENT_INDEXES = (0, 1)
HOLDER_INDEXES = (2, 3, 4)


@pytest.mark.slow
def test_revocation_before_restore_gives_no_older_project(stack, directory):
    network = start_network(stack, directory, 5, standby_count=0)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "A001.mov"), "--into", "Film")
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(client))
    backup = network.create_backup()
    for index in ABSENT_INDEXES:
        network.nodes[index].stop()
    client.run_command("rename", "Film", "Movie")
    network.stop_nodes(HOLDER_INDEXES)
    if not IS_CONTROL:
        # The other two holders have all of its chunks.
        network.run_command("revoke-node", "--force", network.node_ids[HOLDER_INDEXES[0]])
    for index in ABSENT_INDEXES:
        network.nodes[index].start()
    # The running nodes fetch the revocation within minutes.
    time.sleep(130)
    erase_log(network)
    restore_in_place(network, backup)
    time.sleep(8)
    reconciliation = network.try_command("reconcile", "--no-payouts", "--ignore-absent-nodes")
    log_message("reconcile prints", reconciliation.output, reconciliation.stderr)
    log_message("revoked nodes:", len(network.run_command("nodes", "--state", "revoked")["nodes"]))

    outcome = editor.try_command("ls")
    names = [entry["name"] for entry in outcome.output["entries"]]
    assert_no_bug(
        outcome.exit_status == 0 and "Film" in names, f"ls: {describe_outcome(outcome)}, {names}"
    )
