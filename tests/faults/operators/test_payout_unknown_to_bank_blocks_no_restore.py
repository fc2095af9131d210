"""Step 4 of a restore works if a payout was exported, but the bank has never seen it.

In the control, the export is deleted before the restore, which no guide or message asks for.
"""

import shutil

import pytest

from harness.administration import erase_log, restore_in_place
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command, run_json_command


@pytest.mark.parametrize("role", ["administrator", "treasurer"])
def test_payout_unknown_to_bank_blocks_no_restore(stack, directory, role):
    network = start_earning_network(stack, directory)
    accrue_earnings(network)
    key_directory = network.ledger_directory
    if role == "treasurer":
        key_directory = directory / "maria"
        network.run_command("admin", "add", "maria", "--role", role, "--output", key_directory)
    payout = build_command("larkspur-ledger", "--dir", key_directory, "payout", "--reference")
    backup = network.create_backup()
    run_json_command([*payout, "january"]).require_success()
    if IS_CONTROL:
        shutil.rmtree(key_directory / "payouts")
    erase_log(network)
    restore_in_place(network, backup)

    reconcile = ("reconcile", "--no-payouts", "--discard-missing-payouts")
    # The message of a refused payout advises another `reconcile`.
    for _ in range(2):
        reconciliation = network.try_command(*reconcile)
        outcome = run_json_command([*payout, "february"])
    errors = [item.output.get("error", {}).get("message") for item in (reconciliation, outcome)]
    has_remedy = any("january.csv" in (error or "") for error in errors)
    assert_no_bug(any(errors) and not has_remedy, f"reconcile and payout print {errors}")
    if IS_CONTROL:
        return

    (key_directory / "payouts/000001_january.csv").unlink()
    network.run_command(*reconcile)
    outcome = run_json_command([*payout, "february"])
    outcome.require_success()
    assert outcome.output["number"] == 1
