"""A command that has moved money must not report that it has moved none.

Two of three replicas pause for longer than the ledger waits for them, so the command repeats its
request, whose first attempt has been committed meanwhile.
"""

import signal
import threading

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition

AMOUNT = 5000
PAUSE_S = 7


@pytest.mark.known_bug
def test_retried_transfer_is_reported_as_new(stack, directory):
    network = start_network(stack, directory)
    payer, payee = network.create_client("payer", BALANCE), network.create_client("payee")
    account = payee.get_account()

    def signal_majority(signal_number):
        for replica in network.log_replicas.daemons[:2]:
            replica.send_signal(signal_number)

    if not IS_CONTROL:
        signal_majority(signal.SIGSTOP)
    timer = threading.Timer(PAUSE_S, signal_majority, [signal.SIGCONT])
    timer.start()
    transfer = payer.run_command("wallet", "transfer", account, AMOUNT, "--reference", "invoice-1")
    timer.join()

    require_condition(payee.get_balance() == AMOUNT, "the command has transferred the amount once")
    assert_no_bug(
        transfer["is_new"] is False,
        f"the only command with this reference moved {AMOUNT} units, and reports {transfer}",
    )
