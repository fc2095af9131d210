"""An overlapping export does not tell the treasurer to enter a credited deposit by hand.

The rows have no ids. A later payout to the same account resembles a return of the deposit, and the
treasurer follows the row's message. In the control, there is no payout.
"""

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Description,Amount\n"


def test_credited_row_is_not_named_for_manual_entry(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    account = client.get_account()
    path = directory / "export.csv"
    first_export = f"{HEADER}2027-01-02,Storage {account},30.00\n"
    path.write_text(first_export)
    save_profile(network, path)
    import_later(network, path, "2027-01-03").require_success()
    require_condition(client.get_balance() == 30 * UNITS_PER_EURO, "the deposit is credited")

    text = "Bank fee" if IS_CONTROL else f"Payout {account}"
    path.write_text(f"{first_export}2027-01-08,{text},-47.13\n")
    row = import_later(network, path, "2027-01-10").output["deposits"][0]
    if "enter it by hand" in row.get("reason", "") and "credited" not in row["reason"]:
        network.try_command("deposit", account, "EUR 30", "--reference", "storage-2027-01-02")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 30, f"EUR {euros} for 30; the import reported {row}")
