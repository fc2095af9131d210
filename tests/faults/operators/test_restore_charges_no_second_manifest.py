"""A file that is uploaded again between a restore and `reconcile` costs nothing more.

Five of twelve nodes are 82% full at the first upload, and have more capacity at the second. With
The control, they are never full.
"""

import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def upload_file(client, path):
    """Returns the link. An unlucky price sample can end a run with price_too_high."""
    outcomes = (client.try_command("put", path) for _ in range(4))
    link = next((outcome.output["link"] for outcome in outcomes if outcome.exit_status == 0), None)
    require_condition(link, "the upload succeeds")
    return link


def test_restore_charges_no_second_manifest(stack, directory, restore_ledger):
    network = start_network(stack, directory, 12)
    client = network.create_client("client", BALANCE)
    other = network.create_client("other", BALANCE)
    other.run_command("put", write_random_file(directory / "archive", 100 * MIB))
    time.sleep(5)
    full_indexes = () if IS_CONTROL else range(7, 12)
    for index in full_indexes:
        network.set_fullness(index, 0.82)
    time.sleep(5)
    backup = network.create_backup()
    clip = write_random_file(directory / "clip", 9 * MIB)
    link = upload_file(client, clip)
    cost = BALANCE - client.get_balance()
    for index in full_indexes:
        network.set_fullness(index, 0.1)
    time.sleep(5)
    restore_ledger(network, backup)
    recovered, _ = network.recover_client("recovered", network.copy_recovery_kit(client))
    second_link = upload_file(recovered, clip)
    print(network.run_command("reconcile", "--no-payouts"))
    debit = BALANCE - recovered.get_balance()
    assert_no_bug(
        debit > cost,
        f"the file costs {cost}, the debit after reconcile is {debit}; "
        f"same link: {link == second_link}",
    )
