"""Regression: after the ledger's wall clock was 35 days ahead for a few seconds, no epoch closes
and no node earns. In the control the clock stays right.
"""

import time

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.ledger_clock import set_clock_offset, start_ledger_with_clock
from harness.programs import wait_until

EPOCH_S = 2
OBSERVED_EPOCH_COUNT = 10
SERVE_ARGUMENTS = ("--audit-interval", "0.1s")


def test_earnings_continue_after_ledger_clock_step(directory):
    with create_ledger_network(directory, epoch_s=EPOCH_S) as network:
        start_ledger_with_clock(network, *SERVE_ARGUMENTS)
        network.add_nodes(7)
        volunteer, payer = Client(directory / "operator0"), network.create_client("payer", 10**9)
        payer.run_command("put", write_random_file(directory / "clip", 1000))
        wait_until(volunteer.get_balance, 60, "the nodes have earned")
        set_clock_offset(network, "+0" if IS_CONTROL else "+35d")
        time.sleep(2 * EPOCH_S)
        set_clock_offset(network, "+0")
        network.start_ledgers(*SERVE_ARGUMENTS)
        first_balance = volunteer.get_balance()
        time.sleep(OBSERVED_EPOCH_COUNT * EPOCH_S)
        amount = volunteer.get_balance() - first_balance
        assert_no_bug(
            amount == 0, f"the nodes earned {amount} in {OBSERVED_EPOCH_COUNT} times epoch_s"
        )
