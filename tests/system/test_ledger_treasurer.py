"""Money as a treasurer handles it: currency, bank exports, labels and payout files."""

import csv
import io
import os
import subprocess
from pathlib import Path

import pytest

from harness.bank_exports import import_later, save_profile
from harness.ledger import create_ledger_network
from harness.programs import build_command, wait_until

EURO = 1000
ROW_COUNT = 3000


@pytest.fixture
def network(tmp_path):
    parameters = {"currency": "EUR", "currency_units": EURO}
    with create_ledger_network(tmp_path, **parameters) as ledger_network:
        ledger_network.start_ledgers()
        yield ledger_network


def get_text(network, *arguments):
    command = build_command("larkspur-ledger", "--dir", network.ledger_directory, *arguments)
    return subprocess.check_output(command, text=True)


def test_amounts_are_typed_and_shown_as_currency(network):
    client, other = network.create_client("client"), network.create_client("other")
    account = client.get_account()
    assert "EUR 4.20" in get_text(network, "deposit", account, "EUR", "4,20", "--reference", "a")
    assert network.run_command("deposit", account, 5, "--reference", "b")["balance"] == 4205
    transfer = ("transfer", account, other.get_account(), "1.20 €", "--reference", "gift")
    assert [network.run_command(*transfer)["is_new"] for _ in range(2)] == [True, False]
    assert other.get_balance() == 1200


def test_bank_export_is_credited_once(network, tmp_path):
    client = network.create_client("client")
    (account,) = network.run_command("accounts")["accounts"]
    rows = [f'T{index};Film {account["payment_code"]};"1,50"' for index in range(ROW_COUNT)]
    export = tmp_path / "bank.csv"
    lines = ["Transaction ID;Text;Amount", *rows, "X;Rent;-9,00", "Y;no code;2,00"]
    export.write_text("\r\n".join(lines), encoding="utf-8-sig")
    save_profile(network, export)

    def import_export(*arguments):
        outcome = network.try_command("deposit", "--csv", export, *arguments)
        assert (outcome.exit_status, outcome.output["refused_count"]) == (1, 1)
        assert outcome.output["deposits"][-1]["row"] == len(lines)
        return outcome.output["new_count"], client.get_balance()

    assert import_export("--dry-run") == (ROW_COUNT, 0)
    assert import_export() == (ROW_COUNT, ROW_COUNT * 1500)
    network.run_command("reverse", "--reference", "t7")
    assert import_export() == (0, (ROW_COUNT - 1) * 1500)


def test_other_reference_columns_credit_no_row_again(network, tmp_path):
    client = network.create_client("client")
    rows = [f"2027-01-0{day},T{day},{client.get_account()},1.00" for day in (1, 2)]
    export = tmp_path / "bank.csv"
    export.write_text("\n".join(["Date,Transaction ID,Text,Amount", *rows]))
    save_profile(network, export)
    network.run_command("deposit", "--csv", export)
    network.run_command("reverse", "--reference", "T2")
    save_profile(network, export, "--reference-column", "Date", "Text")
    repeated = network.run_command("deposit", "--csv", export)
    assert (repeated["recorded_count"], repeated["reversed_count"]) == (1, 1)
    assert client.get_balance() == EURO


def import_row(network, row, reference_column="Transaction ID"):
    export = network.directory / "bank.csv"
    export.write_text(f"Date,{reference_column},Text,Amount\n{row}\n")
    save_profile(network, export)
    (deposit,) = import_later(network, export).output["deposits"]
    return deposit["status"]


def test_row_that_may_be_a_manual_deposit_is_held_back(network):
    client = network.create_client("client")
    account = client.get_account()
    network.run_command("deposit", account, "EUR 5", "--reference", "mine")
    assert import_row(network, f"2020-01-20,T1,{account},5.00") == "refused"
    assert import_row(network, f"02/01/2020,T2,{account},5.00") == "refused"
    assert import_row(network, f"2099-01-02,T3,{account},5.00") == "new"
    network.run_command("deposit", account, "EUR 5", "--reference", "T2")
    assert import_row(network, f"02/01/2020,T2,{account},5.00") == "recorded"
    network.run_command("reverse", "--reference", "mine")
    assert import_row(network, f"2020-01-20,T1,{account},5.00") == "new"
    assert client.get_balance() == 15 * EURO
    network.run_command("check")


@pytest.mark.parametrize("column", ["Reference", "Transaction ID"])
def test_only_its_id_and_date_identify_a_changed_row(network, column):
    client = network.create_client("client")
    account = client.get_account()
    assert import_row(network, f"2020-01-02,M1,{account},5.00", column) == "new"
    assert import_row(network, f"2020-01-02,M1,{account},5.00", column) == "recorded"
    assert import_row(network, f"2020-01-02,M1,Film {account},5.00", column) == "recorded"
    assert import_row(network, f"2020-02-01,M1,{account},5.00", column) == "refused"
    assert client.get_balance() == 5 * EURO


def test_label_stays_text_in_spreadsheet(network):
    network.run_command("label", network.create_client("client").get_account(), '=A1&"x", Åsa')
    (row,) = csv.DictReader(io.StringIO(get_text(network, "accounts", "--csv")))
    assert row["label"] == '\'=A1&"x", Åsa'


def test_reference_counts_once_in_any_spelling(tmp_path):
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers()
        client = network.create_client("client")
        for reference in ("bank-1", "bank-1\u00a0", "BANK-1", "bank\u20131"):
            network.run_command("deposit", client.get_account(), 5, "--reference", reference)
        assert client.get_balance() == 5


def test_payout_file_with_rewritten_reference_changes_nothing(tmp_path):
    with create_ledger_network(tmp_path, epoch_s=1, group_size=3) as network:
        network.start_ledgers()
        network.add_nodes(3)
        network.create_client("client", 10**9).run_command("put", "-", stdin=os.urandom(3 << 20))
        network.run_command("backup", tmp_path / "backup")

        def has_earnings():
            accounts = network.run_command("accounts")["accounts"]
            return any(row["unpaid_earnings"] for row in accounts)

        wait_until(has_earnings, 60, "a node earns")
        payout = network.run_command("payout", "--reference", "2027-02")
        original = Path(payout["file"]).read_text()
        network.stop_ledgers()
        for path in [Path(payout["file"]), *network.ledger_directory.glob("ledger.sqlite*")]:
            path.unlink()
        network.run_command("restore", tmp_path / "backup")
        network.start_ledgers()

        export = tmp_path / "2027-02.csv"
        reconcile = ("reconcile", "--last-payout", "2027-02", export)
        export.write_text(original.replace("2027-02", "Feb-27"))
        assert "Feb-27" in network.try_command(*reconcile).output["error"]["message"]
        export.write_text(original)
        network.run_command(*reconcile)
        assert network.run_command("payout", "--reference", "2027-02") == payout


def test_currency_is_published_only_once(tmp_path):
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers()
        network.run_command("publish", "--param", "currency=EUR", "currency_units=1000000")
        for assignment in ("currency=USD", "currency_units=1000"):
            assert network.try_command("publish", "--param", assignment).exit_status == 2
        network.run_command("publish", "--param", "currency=eur", "price_floor=200")
