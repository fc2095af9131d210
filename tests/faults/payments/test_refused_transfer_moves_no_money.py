"""A transfer that may still take effect must not be reported as refused."""

import re
import signal

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import wait_until

AMOUNT = 5000
UNKNOWN_OUTCOME_PATTERN = r"unknown|unconfirmed|\bmay\b|\bmight\b|same (--)?reference"


@pytest.mark.known_bug
def test_refused_transfer_moves_no_money(stack, directory):
    network = start_network(stack, directory)
    payer, payee = network.create_client("payer", BALANCE), network.create_client("payee")
    account = payee.get_account()
    majority = network.log_replicas.daemons[:2]

    for replica in majority:
        replica.send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        wait_until(
            lambda: network.run_command("replica", "list")["state"] == "no_quorum",
            60,
            "the ledger has noticed the outage",
        )
    outcome = payer.try_command(
        "wallet", "transfer", account, AMOUNT, "--reference", "invoice-1", "--retry-for", "15s"
    )
    require_condition(outcome.exit_status != 0, "the transfer fails without a majority")
    for replica in majority:
        replica.send_signal(signal.SIGCONT)
    network.wait_for_replicas()

    received_amount = payee.get_balance()
    is_reported_as_unknown = re.search(UNKNOWN_OUTCOME_PATTERN, f"{outcome.output}{outcome.stderr}")
    assert_no_bug(
        received_amount > 0 and not is_reported_as_unknown,
        f"the payee has received {received_amount} units; the command printed {outcome.output}",
    )
