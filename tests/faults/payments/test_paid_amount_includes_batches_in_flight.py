"""Paid_amount of a put that ends with insufficient_funds must equal the account's debit.

The ledger is healthy, and its replies take 100 ms. In the control, the balance covers the stream.
"""

import os

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB

RUN_COUNT = 12


def test_paid_amount_includes_batches_in_flight(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_custom_nodes([[]] * 5)
    network.proxy.reply_delay_s = 0.1
    balance = 10**6 if IS_CONTROL else 1500
    mismatch_count = 0
    for index in range(RUN_COUNT):
        client = network.create_client(f"client{index}", balance)
        outcome = client.try_command("put", "-", stdin=os.urandom(20 * MIB))
        debit = balance - client.get_balance()
        paid_amount = outcome.output["paid_amount"]
        print(f"error {outcome.get_error_code()}, paid_amount {paid_amount}, debit {debit}")
        mismatch_count += paid_amount != debit
    summary = f"paid_amount differs from the debit in {mismatch_count} of {RUN_COUNT} runs"
    assert_no_bug(mismatch_count > 0, summary)
