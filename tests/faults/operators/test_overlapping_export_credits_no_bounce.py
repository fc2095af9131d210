"""A bounced payout that one import has held back is not credited by an overlapping export.

The second export starts between the payout and its bounce. In the control, it lists both.
"""

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount"
ROWS = [
    "2027-01-02,TX1001,Payout ACCOUNT,-50.00",
    "2027-01-05,TX1002,Payout ACCOUNT,50.00",
    "2027-01-08,TX1003,Bank fee,-1.00",
]


def test_overlapping_export_credits_no_bounce(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    path = directory / "export.csv"

    def write_export(rows):
        path.write_text("\n".join([HEADER, *rows, ""]).replace("ACCOUNT", client.get_account()))

    write_export(ROWS[:2])
    save_profile(network, path)
    first = import_later(network, path, "2027-01-06")
    require_condition(
        "may return the outgoing" in str(first.output) and client.get_balance() == 0,
        f"the bounce is held back: {first.output}",
    )

    write_export(ROWS if IS_CONTROL else ROWS[1:])
    second = import_later(network, path, "2027-01-10")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} for 0, {describe_outcome(second)}: {second.output}")
