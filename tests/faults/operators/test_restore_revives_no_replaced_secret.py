"""A replaced secret can neither spend nor list, also between a restore and its `reconcile`.

In the control, the replaced secret is used only after `reconcile`.
"""

import shutil

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


def test_restore_revives_no_replaced_secret(stack, directory, restore_ledger):
    network = start_network(stack, directory)
    owner = network.create_client("owner", BALANCE)
    copy = Client(shutil.copytree(owner.home, directory / "copy"))
    owner.run_command("put", write_random_file(directory / "clip"))
    backup = network.create_backup()
    owner.run_command("key", "rotate")
    network.run_command("freeze", owner.get_account())
    expected_balance = owner.get_balance()
    restore_ledger(network, backup)
    if IS_CONTROL:
        network.run_command("reconcile", "--no-payouts")
    upload_count = len(copy.try_command("ls").output.get("entries", []))
    outcome = copy.try_command(
        "put", write_random_file(directory / "other", 5 * MIB), "--retry-for", "20s"
    )
    network.run_command("reconcile", "--no-payouts")
    lost_amount = expected_balance - owner.get_balance()
    assert_no_bug(
        lost_amount > 0,
        f"the replaced secret lists {upload_count} uploads; its put: {describe_outcome(outcome)}; "
        f"after reconcile the owner has lost {lost_amount} units",
    )
