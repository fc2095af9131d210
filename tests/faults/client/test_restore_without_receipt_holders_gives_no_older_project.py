"""After `reconcile --ignore-absent-nodes`, a name must not give the project of the backup.

The latest catalog record was saved while two of its five members were off. Its three holders, which
are 60% of the nodes, are off at the restore. In the control, they stay on.
"""

import time

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until

ABSENT_INDEXES = (0, 1)
HOLDER_INDEXES = (2, 3, 4)


def test_restore_without_receipt_holders_gives_no_older_project(stack, directory):
    network = start_network(stack, directory, 5, standby_count=0)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "A001.mov"), "--into", "Film")
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(client))
    backup = network.create_backup()
    for index in ABSENT_INDEXES:
        network.nodes[index].stop()
    client.run_command("rename", "Film", "Movie")
    network.stop_nodes([] if IS_CONTROL else HOLDER_INDEXES)
    for index in ABSENT_INDEXES:
        network.nodes[index].start()
    erase_log(network)
    restore_in_place(network, backup)
    time.sleep(8)
    network.run_command("reconcile", "--no-payouts", "--ignore-absent-nodes")
    time.sleep(2)

    outcome = editor.try_command("ls")
    names = [entry["name"] for entry in outcome.output["entries"]]
    assert_no_bug(
        outcome.exit_status == 0 and "Film" in names, f"ls: {describe_outcome(outcome)}, {names}"
    )


def test_revocation_of_one_holder_gives_no_older_project(stack, directory):
    """All five holders are off at the restore, and one is then revoked. In the control, none is."""
    node_count = 9
    network = start_network(stack, directory, node_count, standby_count=0)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "A001.mov"), "--into", "Film")
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(client))
    backup = network.create_backup()
    client.run_command("rename", "Film", "Movie")
    query = "SELECT address FROM catalog_records ORDER BY sequence DESC"
    address = network.query_database(query)[0][0].hex()

    def list_holders():
        return [index for index in range(node_count) if address in network.list_chunks(index)]

    wait_until(lambda: len(list_holders()) == 5, 60, "the record is on its group")
    holders = list_holders()
    network.stop_nodes(holders)
    erase_log(network)
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts", "--ignore-absent-nodes")
    if not IS_CONTROL:
        # It may also have a chunk whose other holders are off, which needs --force.
        network.run_command("revoke-node", network.node_ids[holders[0]], "--force")
    time.sleep(2)

    outcome = editor.try_command("ls")
    names = [entry["name"] for entry in outcome.output["entries"]]
    assert_no_bug(
        outcome.exit_status == 0 and "Film" in names, f"ls: {describe_outcome(outcome)}, {names}"
    )
