"""Regression: a profile without a date order credited 02/01/2027 (MM/DD/YYYY) on 10 January.

A profile of 0.4.0 (in RELEASE_0_4_BIN) has no order, and neither has one whose sample needed none.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import stop_for_upgrade
from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import assert_no_bug
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"


@pytest.mark.parametrize("is_upgraded", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_earlier_profile_guesses_no_date_order(stack, directory, is_upgraded):
    if is_upgraded:
        programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_4_BIN"])
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    path = directory / "export.csv"
    sample_date = "12/28/2026" if is_upgraded else "12/12/2026"
    path.write_text(f"{HEADER}{sample_date},TX1001,Storage {code},20.00\n")
    save_profile(network, path)
    if is_upgraded:
        stop_for_upgrade(network)
        network.start_ledgers()

    path.write_text(
        f"{HEADER}01/05/2027,TX1002,Storage {code},50.00\n02/01/2027,TX1003,Storage {code},70.00\n"
    )
    outcome = import_later(network, path, "2027-01-10")
    assert_no_bug(client.get_balance() > 50 * UNITS_PER_EURO, f"future row: {outcome.output}")
    assert "--date-order" in str(outcome.output)

    save_profile(network, path, "--date-order", "month-first")
    outcome = import_later(network, path, "2027-01-10")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"EUR {euros} for 50: {outcome.output}")
