"""An `rm` whose record returns after its loss was accepted removes a card that has since
been saved again and called safe to erase.

In the control, the nodes supply the record.
"""

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.formats import corrupt_all_copies, execute_sql


def list_record_addresses(client):
    rows = execute_sql(client.home / "state.sqlite", "SELECT address FROM catalog_records")
    return {address for (address,) in rows}


def test_returned_removal_keeps_later_verified_card(stack, directory):
    network = start_network(stack, directory, 5)
    laptop = network.create_client("laptop", BALANCE)
    cards = [write_clips(directory / name, f"{name}.mov") for name in ("A001", "B001")]
    laptop.run_command("put", *cards, "--into", "Film")
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(laptop))
    backup, backup_addresses = network.create_backup(), list_record_addresses(laptop)
    laptop.run_command("rm", "Film/A001")
    erase_log(network)
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    if not IS_CONTROL:
        corrupt_all_copies(directory, list(list_record_addresses(laptop) - backup_addresses))
    editor.run_command("repair", "--all", "--accept-lost-records")
    output = editor.run_command("put", cards[0], "--into", "Film", "--verify")
    require_condition(output["safe_to_erase"], "A001 is safe to erase")

    laptop.run_command("repair", "--all")

    entries = editor.run_command("find", "*.mov")["entries"]
    paths = [f"{entry['name']}/{entry['path']}" for entry in entries]
    assert_no_bug(
        not any(path.endswith("/A001.mov") for path in paths),
        f"A001 was safe to erase, and the listed clips are now {paths}",
    )
