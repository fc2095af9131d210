"""Regression: the import refuses completed deposits because a name starts like a status word.

In the control, the names are others.
"""

from harness.bank_exports import save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Amount,Description,Name,Status\n"
ROW = "2027-01-05,T{index},50.00,{code},{payer},Completed\n"
# Each has a preamble and a payer.
CASES = [
    ("", "Rückert"),
    ("Kontoinhaber,Anna Rückert\n", "Weber"),
    ("Account name,Reverse Angle Film Cooperative\n", "Weber"),
    ("Pending transactions are not included\n", "Weber"),
]
CONTROL_CASES = [("Kontoinhaber,Anna Weber\n", "Weber")]


def test_csv_reads_no_name_as_status(directory):
    failures = []
    with create_ledger_network(directory, currency="EUR") as network:
        network.start_ledgers()
        for index, (preamble, payer) in enumerate(CONTROL_CASES if IS_CONTROL else CASES):
            client = network.create_client(f"client{index}")
            code = client.run_command("wallet", "balance")["payment_code"]
            path = directory / "export.csv"
            path.write_text(preamble + HEADER + ROW.format(index=index, code=code, payer=payer))
            save_profile(network, path, "--settled", "Status=Completed")
            output = network.try_command("deposit", "--csv", path).output
            if client.get_balance() == 0:
                failures.append((preamble, payer, output.get("deposits", output)))
    assert_no_bug(failures, f"refused exports: {failures}")
