"""Exports of completed, incoming transfers that release 0.2.0 imported need no further option.

In the control, the columns that cause the doubt are ignored.
"""

from harness.bank_exports import save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network

# By the column that causes the doubt.
EXPORTS = {
    "Buchungstext": "Buchungstag;Referenz;Umsatzart;Buchungstext;Betrag;Währung\n"
    "05.01.2027;T1;Gutschrift;Anna Berg CODE;50,00;EUR\n",
    "Type": "Date,Name,Type,Status,Currency,Amount,Transaction ID,Note,Balance Impact\n"
    "05/01/2027,Anna Berg,General Payment,Completed,EUR,50.00,T2,CODE,Credit\n",
    "Debtor": "Date,Transaction ID,Amount,Currency,Credit/Debit,Status,Debtor,Remittance\n"
    "2027-01-05,T3,50.00,EUR,CRDT,BOOK,Anna Berg,CODE\n",
}


def test_csv_credits_ordinary_exports(directory):
    with create_ledger_network(directory, currency="EUR") as network:
        network.start_ledgers()
        path, reasons = directory / "export.csv", []
        for column, text in EXPORTS.items():
            code = network.create_client(column).run_command("wallet", "balance")["payment_code"]
            path.write_text(text.replace("CODE", code))
            arguments = ("--ignore-column", column) if IS_CONTROL else ()
            save_profile(network, path, "--all-settled", *arguments)
            output = network.try_command("deposit", "--csv", path).output
            reasons += [row["reason"] for row in output["deposits"] if row["status"] == "refused"]
        assert_no_bug(reasons, f"held back: {reasons}")
