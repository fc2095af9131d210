"""M10: a cell that only looks like a later date must not disable the check for manual deposits.

Each row is dated today, in a format that the import does not parse. The control lacks that cell.
"""

import time

import pytest

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome

LATER_DATE = time.strftime("%d.%m.%Y", time.gmtime(time.time() + 60 * 86400))


@pytest.mark.parametrize(("date_format", "column"), [("%d %b %Y", "Sort Code"), ("%Y%m%d", "Memo")])
def test_false_date_credits_manual_deposit_once(stack, directory, date_format, column):
    network = start_network(stack, directory, 0, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    network.run_command("deposit", code, "EUR 50", "--reference", "by-phone")
    cell = "" if IS_CONTROL else {"Sort Code": "20-11-45", "Memo": f"{LATER_DATE} shoot"}[column]
    (path := directory / "export.csv").write_text(
        f"Date,{column},Description,Transaction ID,Amount\n"
        f"{time.strftime(date_format)},{cell},{code},A1,50.00\n"
    )
    save_profile(network, path)
    outcome = network.try_command("deposit", "--csv", path)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"EUR {euros} for 50, {describe_outcome(outcome)}")
