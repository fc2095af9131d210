"""M14: a restore must not turn a corrected deposit into earnings that an upload had spent.

The upload lies between the reversal and the corrected deposit. In the control, the accounts are not
restored.
"""

import time

from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_restore_pays_out_no_corrected_deposit(stack, directory, restore_ledger):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 5, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip", 20 * MIB))
    wait_until(lambda: volunteer.get_balance() > 0, 60, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
    earnings, account = volunteer.get_balance(), volunteer.get_account()
    network.run_command("publish", "--param", f"price_floor={earnings // 8}")
    wait_until(lambda: network.run_command("status")["outdated_node_count"] == 0, 60, "adoption")
    network.run_command("deposit", account, 10**10, "--reference", "bank-1")
    network.run_command("reverse", "--reference", "bank-1")
    backup = network.create_backup()
    spent_amount = volunteer.run_command("put", write_random_file(directory / "own"))["paid_amount"]
    correction = ("deposit", account, 10**9, "--reference", "bank-1")
    network.run_command(*correction)
    if not IS_CONTROL:
        restore_ledger(network, backup)
        network.run_command(*correction)
        network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(
        paid_amount > earnings - spent_amount,
        f"{earnings} earned, {spent_amount} of it spent, {paid_amount} paid out",
    )
