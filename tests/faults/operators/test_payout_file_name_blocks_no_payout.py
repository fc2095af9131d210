"""Regression: a payout's file that is kept in payouts/ under its reference, 2027_01.csv, is taken
for payout number 2027, so each later `payout` claims a rollback. In the control it is 2027-01.csv.
"""

import shutil
from pathlib import Path

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.programs import wait_until


def test_payout_file_name_blocks_no_payout(directory):
    first, second = ("2027-01", "2027-02") if IS_CONTROL else ("2027_01", "2027_02")
    with create_ledger_network(directory, epoch_s=1) as network:
        network.start_ledgers("--audit-interval", "0.1s")
        network.add_nodes(5)
        volunteer, payer = Client(directory / "operator0"), network.create_client("payer", 10**9)
        payer.run_command("put", write_random_file(directory / "clip", 1000))
        wait_until(volunteer.get_balance, 60, "the nodes have earned")
        export = Path(network.run_command("payout", "--reference", first)["file"])
        shutil.copy(export, export.with_name(f"{first}.csv"))
        wait_until(volunteer.get_balance, 60, "the nodes have earned again")
        outcome = network.try_command("payout", "--reference", second)
        assert_no_bug(
            outcome.exit_status != 0, f"second payout: {outcome.output.get('error', 'recorded')}"
        )
