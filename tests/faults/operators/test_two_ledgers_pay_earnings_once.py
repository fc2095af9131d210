"""M14: two running copies of the accounts must not both confirm a payout of the same earnings.

A short stall of the nodes makes the two commands overlap. In the control, they run in sequence.
"""

from harness.earnings import (
    accrue_earnings,
    pay_out_on_both_ledgers,
    start_earning_network,
    start_ledger_copy,
)
from harness.fault_test import IS_CONTROL, assert_no_bug


def test_two_ledgers_pay_earnings_once(stack, directory):
    network = start_earning_network(stack, directory, 5, replica_node_count=5)
    _, volunteer = accrue_earnings(network)
    earnings = volunteer.get_balance()
    try_copy_command = start_ledger_copy(stack, network)
    payouts = pay_out_on_both_ledgers(network, try_copy_command, is_concurrent=not IS_CONTROL)
    amounts = [payout.output.get("total_amount", 0) for payout in payouts]
    assert_no_bug(sum(amounts) > earnings, f"{earnings} earned, {amounts} paid out")
