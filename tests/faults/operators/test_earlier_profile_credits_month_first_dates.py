"""A profile of 0.4.0 (in RELEASE_0_4_BIN) still credits 01/05/2027 (MM/DD/YYYY) on 10 January.

The profile was saved with the date 12/28/2026. In the control, the ledger is not upgraded.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import stop_for_upgrade
from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"


@pytest.mark.slow
@pytest.mark.known_bug
def test_earlier_profile_credits_month_first_dates(stack, directory):
    programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_4_BIN"])
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    path = directory / "export.csv"
    path.write_text(f"{HEADER}12/28/2026,TX1001,Storage {code},20.00\n")
    save_profile(network, path)
    if not IS_CONTROL:
        stop_for_upgrade(network)
        network.start_ledgers()

    path.write_text(f"{HEADER}01/05/2027,TX1002,Storage {code},50.00\n")
    outcome = import_later(network, path, "2027-01-10")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"EUR {euros} for 50: {outcome.output}")
