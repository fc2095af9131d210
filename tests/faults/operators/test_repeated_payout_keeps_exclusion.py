"""M14: repeating a payout that was refused for another copy's payout must not confirm it.

A short stall of the nodes makes the first two commands overlap. In the control, they do not.
"""

from harness.earnings import (
    accrue_earnings,
    pay_out_on_both_ledgers,
    start_earning_network,
    start_ledger_copy,
)
from harness.fault_test import IS_CONTROL, assert_no_bug


def test_repeated_payout_keeps_exclusion(stack, directory):
    network = start_earning_network(stack, directory, 5, replica_node_count=5)
    _, volunteer = accrue_earnings(network)
    earnings = volunteer.get_balance()
    try_copy_command = start_ledger_copy(stack, network)
    payouts = pay_out_on_both_ledgers(network, try_copy_command, is_concurrent=not IS_CONTROL)
    statuses = [payout.exit_status for payout in payouts]
    outcomes = [
        network.try_command("payout", "--reference", "january"),
        try_copy_command("payout", "--reference", "2027-01"),
    ]
    amounts = [outcome.output.get("total_amount", 0) for outcome in outcomes]
    assert_no_bug(
        sum(amounts) > earnings, f"{earnings} earned, {amounts} paid out after status {statuses}"
    )
