"""An invoice number is no MT940 return code, and a payer's name is no status label.

In the control, the invoice numbers start with 110, and no colon follows the names.
"""

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.bank_statements import describe_results, format_mt940, import_statements
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network

INVOICE = "110/2027" if IS_CONTROL else "109/2027"
CREDIT = ":61:2701040104C50,00NTRFNONREF//BANKREF1"
DEBIT = ":61:2701050105D50,00NTRFNONREF//BANKREF2"
STATEMENTS = {
    "deposit": format_mt940([CREDIT, f":86:{INVOICE} storage PAYCODE"], "1050,00"),
    "rent": format_mt940([CREDIT, ":86:PAYCODE", DEBIT, f":86:{INVOICE} rent"], "1000,00"),
}
PAYERS = ["Anna Meyer", "Bo Lind", "Chen Wei", "Dara Okoye", "Eli Roth", "Fay Ito"]


def test_invoice_number_is_no_return_code(directory):
    results = import_statements(directory, STATEMENTS)
    assert_no_bug(any(result.euros != 50 for result in results.values()), describe_results(results))


def test_payer_name_is_no_label(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    separator = "" if IS_CONTROL else ":"
    lines = ["Date,Transaction ID,Description,Amount\n"]
    for index, payer in enumerate(PAYERS):
        lines.append(f"2027-01-04,TX100{index},{payer}{separator} {code},{index + 1}.00\n")
    (path := directory / "export.csv").write_text("".join(lines[:-1]))
    save_profile(network, path)
    path.write_text("".join(lines))
    outcome = network.try_command("deposit", "--csv", path)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 21, f"EUR {euros} for 21: {outcome.output['deposits'][-1]}")
