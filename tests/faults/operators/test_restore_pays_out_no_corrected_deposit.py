"""M14: a restore must not turn a corrected deposit into earnings that an upload had spent.

The upload lies between the reversal and the corrected deposit. In the control, the accounts are not
restored.
"""

from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_restore_pays_out_no_corrected_deposit(stack, directory, restore_ledger):
    network = start_earning_network(stack, directory, 5)
    _, volunteer = accrue_earnings(network, 20 * MIB, timeout_s=60)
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
