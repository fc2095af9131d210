"""A CSV profile that release 0.4.0 has saved credits settled rows, and holds back future ones.

In the control, the program under test saves the profile.
"""

import datetime
import os
from pathlib import Path

import pytest

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network
from harness.programs import PROGRAM_DIRECTORY, run_json_command

HEADER = "Date,Number,Text,Amount\n"


def format_row(day_offset, text, euros):
    date = datetime.date.today() + datetime.timedelta(day_offset)
    return f"{date},TX10{euros},{text},{euros}.00\n"


@pytest.mark.slow
@pytest.mark.parametrize("case", ["label", "future_row"])
def test_earlier_profile_works_after_upgrade(stack, directory, case):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    text = f"Ref: {code}" if case == "label" else code
    (path := directory / "export.csv").write_text(HEADER + format_row(-5, text, 50))
    program = (
        PROGRAM_DIRECTORY if IS_CONTROL else Path(os.environ["RELEASE_0_4_BIN"])
    ) / "larkspur-ledger"
    command = [program, "--dir", network.ledger_directory, "deposit", "--csv", path]
    command += ["--save-profile", "bank", "--reference-column", "Date", "Number"]
    run_json_command(list(map(str, command))).require_success()
    if case == "future_row":
        # Saving the profile again does not add the date column either.
        save_profile(network, path)
        path.write_text(path.read_text() + format_row(9, text, 70))
    outcome = network.try_command("deposit", "--csv", path)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"EUR {euros} for 50: {outcome.output['deposits']}")
