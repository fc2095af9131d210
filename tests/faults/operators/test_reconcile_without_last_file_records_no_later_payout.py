"""`reconcile` records no payout after `--last-payout`, also without the file of that one.

January precedes the backup, so no step needs its file. February is exported, but the bank has never
seen it. In the control, the file of January is still in `payouts/`.
"""

import time

import pytest

from harness.administration import erase_log, restore_in_place
from harness.earnings import accrue_earnings, start_earning_network, stop_epochs
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import write_random_file
from harness.programs import wait_until


@pytest.mark.slow
def test_reconcile_without_last_file_records_no_later_payout(stack, directory):
    network = start_earning_network(stack, directory)
    payer, volunteer = accrue_earnings(network)
    network.run_command("payout", "--reference", "january")
    network.run_command("publish", "--param", "epoch_s=1")
    payer.run_command("put", write_random_file(directory / "clip2"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    stop_epochs(network)
    backup = network.create_backup()
    expected_balance = volunteer.get_balance()
    network.run_command("payout", "--reference", "february")
    exports = network.ledger_directory / "payouts"
    if not IS_CONTROL:
        (exports / "000001_january.csv").rename(directory / "000001_january.csv")
    erase_log(network)
    restore_in_place(network, backup)
    time.sleep(2)

    reconcile = ("reconcile", "--last-payout", "january", "--discard-missing-payouts")
    log_message(network.try_command(*reconcile).output)
    (exports / "000002_february.csv").unlink()
    outcome = network.try_command(*reconcile)
    balance = volunteer.get_balance()
    assert_no_bug(
        outcome.exit_status != 0 or balance < expected_balance,
        f"the volunteer has {balance} of {expected_balance}; reconcile prints {outcome.output}",
    )
