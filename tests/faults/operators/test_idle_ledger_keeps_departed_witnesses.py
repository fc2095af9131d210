"""Witnesses that leave one by one must be replaced, also by a restarted ledger without changes.

In the control, the ledger is not restarted.
"""

import time

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


@pytest.mark.slow
def test_idle_ledger_keeps_departed_witnesses(stack, directory):
    network = start_network(stack, directory, 14)
    network.run_command("payout", "--reference", "january")
    rows = network.query_books("SELECT lower(hex(node_id)) FROM witnesses LIMIT 4")
    if not IS_CONTROL:
        network.start_ledgers()
    for (node_id,) in rows:
        network.nodes[network.node_ids.index(node_id)].stop()
        time.sleep(36)  # The ledger records its witnesses every 30 s.
    outcome = network.try_command("payout", "--reference", "february", "--timeout", "15s")
    assert_no_bug(outcome.exit_status != 0, f"payout: {describe_outcome(outcome)}")
