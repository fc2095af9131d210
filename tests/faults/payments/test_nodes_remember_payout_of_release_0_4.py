"""After an upgrade, a restore without the log repeats no payout of 0.4.0 (in RELEASE_0_4_BIN).

The backup precedes the payout, whose file `reconcile` does not get. In the control, the payout
follows the upgrade.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import erase_log, restore_on_empty_disk, stop_for_upgrade
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition


def pay_out_earnings(network):
    payout = network.run_command("payout", "--reference", "january")
    require_condition(payout["total_amount"] > 0, "the first payout has paid the earnings")


@pytest.mark.slow
@pytest.mark.skipif("RELEASE_0_4_BIN" not in os.environ, reason="needs release 0.4.0")
def test_nodes_remember_payout_of_release_0_4(stack, directory):
    programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_4_BIN"])
    network = start_earning_network(stack, directory)
    accrue_earnings(network)
    backup = network.create_backup()
    if not IS_CONTROL:
        pay_out_earnings(network)
    stop_for_upgrade(network)
    network.start_ledgers()
    network.start_nodes()
    if IS_CONTROL:
        pay_out_earnings(network)

    erase_log(network)
    restore_on_empty_disk(network, backup)
    log_message("reconcile prints", network.try_command("reconcile", "--no-payouts").output)
    second = network.try_command("payout", "--reference", "february", "--timeout", "20s")
    assert_no_bug(second.output.get("total_amount", 0) > 0, f"payout prints {second.output}")
