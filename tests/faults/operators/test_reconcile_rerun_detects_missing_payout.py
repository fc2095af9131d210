"""Regression: a repeated `reconcile --last-payout X` succeeds although the accounts lack payout X,
and refuses X's file. The next payout pays the same earnings again.

The first `reconcile` names the payout before the last. In the control it names the last one.
"""

import shutil
import time

from harness.administration import erase_log, restore_on_empty_disk
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.programs import wait_until


def wait_for_earnings(network: LedgerNetwork) -> None:
    wait_until(lambda: network.run_command("payout", "--dry-run")["items"], 240, "nodes earn")


def test_reconcile_rerun_detects_missing_payout(directory):
    parameters = {"epoch_s": 1, "price_floor": 10**6, "price_ceiling": 10**7}
    with create_ledger_network(directory, **parameters) as network:
        network.start_ledgers("--audit-interval", "0.05s")
        network.add_nodes(7)
        client = network.create_client("client", 10**9)
        client.run_command("put", write_random_file(directory / "clip", 1000))
        wait_for_earnings(network)
        network.run_command("payout", "--reference", "january")
        wait_for_earnings(network)
        network.run_command("publish", "--param", "epoch_s=86400")
        time.sleep(2)
        network.run_command("backup", directory / "backup")
        february = network.run_command("payout", "--reference", "february")
        path = shutil.copy(february["file"], directory / "february.csv")

        erase_log(network)
        restore_on_empty_disk(network, directory / "backup")
        if not IS_CONTROL:
            network.run_command("reconcile", "--last-payout", "january")
        without_file = network.try_command("reconcile", "--last-payout", "february")
        with_file = network.try_command("reconcile", "--last-payout", "february", path)
        march = network.try_command("payout", "--reference", "march").output.get("total_amount", 0)
        assert_no_bug(
            without_file.exit_status == 0,
            f"--last-payout february exits with {without_file.exit_status} without its file and "
            f"with {with_file.exit_status} with it; february paid {february['total_amount']} "
            f"units, and march pays {march} of them again",
        )
