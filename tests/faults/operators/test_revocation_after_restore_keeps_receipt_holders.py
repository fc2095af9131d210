"""After a restore without the log, `revoke-node` without --force gives no older project.

Three of five nodes have signed the receipts of a rename since the backup, and are off at the
restore. In the control, no node is revoked.
"""

import time

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file

ABSENT_INDEXES = (0, 1)
HOLDER_INDEXES = (2, 3, 4)


def restore_without_holders(stack, directory):
    """Returns the network, and a second home of the account."""
    network = start_network(stack, directory, 5, standby_count=0)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "A001.mov"), "--into", "Film")
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(client))
    backup = network.create_backup()
    for index in ABSENT_INDEXES:
        network.nodes[index].stop()
    client.run_command("rename", "Film", "Movie")
    network.stop_nodes(HOLDER_INDEXES)
    for index in ABSENT_INDEXES:
        network.nodes[index].start()
    erase_log(network)
    restore_in_place(network, backup)
    time.sleep(8)
    outcome = network.try_command("reconcile", "--no-payouts", "--ignore-absent-nodes")
    outcome.require_success()
    assert "names and `put` fail" in outcome.stderr
    time.sleep(2)
    return network, editor


def test_revocation_of_one_receipt_holder_gives_no_older_project(stack, directory):
    network, editor = restore_without_holders(stack, directory)
    require_condition(editor.try_command("ls").exit_status != 0, "names fail after the restore")
    if not IS_CONTROL:
        revocation = ("revoke-node", network.node_ids[HOLDER_INDEXES[0]])
        outcome = network.try_command(*revocation)
        assert_no_bug(outcome.exit_status == 0, "an unscanned holder is revoked without --force")
        network.run_command(*revocation, "--force")
    time.sleep(2)

    outcome = editor.try_command("ls")
    names = [entry["name"] for entry in outcome.output["entries"]]
    assert_no_bug(
        outcome.exit_status == 0 and "Film" in names, f"ls: {describe_outcome(outcome)}, {names}"
    )
