"""M14: after the restore of a backup that this release made, `payout` must not pay a deposit.

The nodes and then the ledger are upgraded from 0.2.0 (in PREVIOUS_BIN), and the backup follows
after 10 s. In the control, it follows after 100 s.
"""

import os
import time
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, restore_in_place
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until


@pytest.mark.slow
def test_backup_after_upgrade_pays_no_deposit(stack, directory):
    programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    network = start_earning_network(stack, directory)
    payer, volunteer = accrue_earnings(network)
    for node in network.nodes:
        node.stop()
        node.command[0] = str(CURRENT_PROGRAM_DIRECTORY / "larkspur-node")
    network.start_nodes()
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.start_ledgers()
    time.sleep(100 if IS_CONTROL else 10)
    backup = network.create_backup()

    account, earnings = volunteer.get_account(), volunteer.get_balance()
    network.run_command(
        "transfer", account, payer.get_account(), earnings // 2, "--reference", "t1"
    )
    price = volunteer.get_balance() // 5
    network.run_command("publish", "--param", f"price_floor={price}", f"price_ceiling={price * 10}")
    wait_until(lambda: network.run_command("status")["outdated_node_count"] == 0, 120, "adopted")
    volunteer.run_command("put", write_random_file(directory / "own-clip", 1000))
    expected_amount = volunteer.get_balance()
    time.sleep(2)
    restore_in_place(network, backup)
    volunteer.get_balance()  # Waits until the accounts have caught up.
    network.run_command("deposit", account, 10**10, "--reference", "bank-1")
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(
        paid_amount != expected_amount,
        f"{expected_amount} units are unspent, {paid_amount} paid out",
    )
