"""M14: a repeated deposit that no witness has logged must cover the upload that it paid for.

The ledger of 0.2.0 (in PREVIOUS_BIN) loses its disk, and the checkout's ledger restores its backup.
In the control, the checkout's ledger has recorded the deposit.
"""

import os
import time
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, restore_in_place
from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


@pytest.mark.slow
def test_repeated_deposit_of_previous_release_spends_no_earnings(stack, directory):
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 0, ("--audit-interval", "0.05s"), **parameters)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.add_nodes(5)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip", 20 * MIB))
    wait_until(lambda: volunteer.get_balance() > 0, 60, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
    earnings = volunteer.get_balance()
    network.run_command("publish", "--param", f"price_floor={earnings // 8}")
    wait_until(lambda: network.run_command("status")["outdated_node_count"] == 0, 60, "adoption")
    backup = network.create_backup()
    deposit = ("deposit", volunteer.get_account(), 10**10, "--reference", "bank-1")
    network.run_command(*deposit)
    volunteer.run_command("put", write_random_file(directory / "own"))

    restore_in_place(network, backup)
    network.run_command(*deposit, "--repeated")
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(paid_amount < earnings, f"{earnings} earned, none spent, {paid_amount} paid out")
