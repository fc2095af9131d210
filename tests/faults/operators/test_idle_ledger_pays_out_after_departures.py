"""Nodes that stop one by one block no payout of a restarted ledger without changes.

In the control, the ledger is not restarted.
"""

import time

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome

DEPARTURE_INTERVAL_S = 36


@pytest.mark.slow
def test_idle_ledger_pays_out_after_departures(stack, directory):
    network = start_network(stack, directory, 14)
    network.run_command("payout", "--reference", "january")
    if not IS_CONTROL:
        network.start_ledgers()
    for node in network.nodes[:4]:
        node.stop()
        time.sleep(DEPARTURE_INTERVAL_S)
    outcome = network.try_command("payout", "--reference", "february", "--timeout", "15s")
    assert_no_bug(outcome.exit_status != 0, f"payout: {describe_outcome(outcome)}")
