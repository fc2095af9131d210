"""Regression: a payout's bounce was credited if the payout itself was in the previous export."""

import datetime

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import assert_no_bug


def test_bounce_in_next_export_is_not_credited(stack, directory):
    network = start_earning_network(stack, directory, currency="EUR")
    _, volunteer = accrue_earnings(network)
    amount = network.run_command("payout", "--reference", "january")["total_amount"]
    code = volunteer.run_command("wallet", "balance")["payment_code"]
    date = datetime.date.today() + datetime.timedelta(20)
    euros = f"{amount / UNITS_PER_EURO:.7f}"
    path = directory / "export.csv"
    path.write_text(
        "Date,Transaction ID,Description,Amount\n"
        f"{date},TX1001,Payout {volunteer.get_account()},{euros}\n"
        f"{date},TX1002,Storage {code},{euros}\n"
    )
    save_profile(network, path)
    balance = volunteer.get_balance()
    rows = import_later(network, path).output["deposits"]

    assert_no_bug(rows[0]["status"] == "new", f"the bounce is credited: {rows}")
    assert "may return payout 'january'" in rows[0]["reason"]
    assert volunteer.get_balance() == balance + amount
