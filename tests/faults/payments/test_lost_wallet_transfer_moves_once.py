"""After a restore without the log, the administrator and the sender repeat a `wallet transfer`.

Both use its reference. In the control, only the sender repeats it.
"""

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition

AMOUNT = 1000


@pytest.mark.slow
def test_lost_wallet_transfer_moves_once(stack, directory):
    network = start_network(stack, directory)
    sender, recipient = network.create_client("sender", BALANCE), network.create_client("recipient")
    arguments = (recipient.get_account(), AMOUNT, "--reference", "week-1")
    backup = network.create_backup()
    sender.run_command("wallet", "transfer", *arguments)

    erase_log(network)
    restore_in_place(network, backup)
    require_condition(recipient.get_balance() == 0, "the restore has lost the transfer")
    if not IS_CONTROL:
        network.run_command("transfer", sender.get_account(), *arguments, "--repeated")
    network.run_command("reconcile", "--no-payouts")
    sender.try_command("wallet", "transfer", *arguments)
    balance = recipient.get_balance()
    require_condition(balance >= AMOUNT, "the transfer has been repeated")
    assert_no_bug(balance != AMOUNT, f"the recipient's balance is {balance}, expected {AMOUNT}")
