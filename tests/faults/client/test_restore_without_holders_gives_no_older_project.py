"""Regression: after `reconcile --ignore-absent-nodes`, a name gave the project of the backup.

The restore has lost the log, and all holders of the latest catalog record are off. In the control,
they stay on.
"""

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until

NODE_COUNT = 9
GROUP_SIZE = 5


def test_restore_without_holders_gives_no_older_project(stack, directory):
    network = start_network(stack, directory, NODE_COUNT, standby_count=0)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "A001.mov"), "--into", "Film")
    client.run_command("put", write_random_file(directory / "B001.mov"), "--into", "Trailer")
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(client))
    second_editor, _ = network.recover_client("second_editor", directory / "kit")
    backup = network.create_backup()
    client.run_command("rename", "Film", "Movie")
    query = "SELECT address FROM catalog_records ORDER BY sequence DESC"
    address = network.query_database(query)[0][0].hex()

    def list_holders():
        return [index for index in range(NODE_COUNT) if address in network.list_chunks(index)]

    wait_until(lambda: len(list_holders()) == GROUP_SIZE, 60, "the record is on its group")
    holders = [] if IS_CONTROL else list_holders()
    network.stop_nodes(holders)
    erase_log(network)
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts", "--ignore-absent-nodes")

    outcome = editor.try_command("ls")
    names = [entry["name"] for entry in outcome.output["entries"]]
    assert_no_bug(
        outcome.exit_status == 0 and "Film" in names, f"ls: {describe_outcome(outcome)}, {names}"
    )

    network.start_nodes(holders)
    wait_until(lambda: editor.try_command("ls").exit_status == 0, 120, "the holders are scanned", 1)
    require_condition(second_editor.run_command("ls", "Movie"), "the name is current")
