"""After a restore without the log, two senders' transfers with one reference each move once.

Each sender has its own references, and the administrator repeats both transfers. In the control,
the references differ.
"""

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug

AMOUNT = 1000
REFERENCES = ("week-1", "week-2" if IS_CONTROL else "week-1")


@pytest.mark.slow
def test_administrator_repeats_transfers_of_two_senders(stack, directory):
    network = start_network(stack, directory)
    senders = [network.create_client(f"sender{index}", BALANCE) for index in range(2)]
    recipient = network.create_client("recipient")
    arguments = (recipient.get_account(), AMOUNT, "--reference")
    backup = network.create_backup()
    for sender, reference in zip(senders, REFERENCES, strict=True):
        sender.run_command("wallet", "transfer", *arguments, reference)

    erase_log(network)
    restore_in_place(network, backup)
    outputs = [
        network.try_command(
            "transfer", sender.get_account(), *arguments, reference, "--repeated"
        ).output
        for sender, reference in zip(senders, REFERENCES, strict=True)
    ]
    network.run_command("reconcile", "--no-payouts")
    balance = recipient.get_balance()
    assert_no_bug(balance != 2 * AMOUNT, f"the balance is {balance}, expected 2000: {outputs}")
