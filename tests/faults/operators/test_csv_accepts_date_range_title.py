"""M11: an ordinary export is credited. In the control, it has only the header and the row."""

from harness.bank_exports import save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug

HEADER = "Date,Description,Transaction ID,Amount"
TITLES = [
    *("From 01/01/2027 to 31/01/2027", "01.01.2027 bis 31.01.2027", "Generated on 8 Jan 2027"),
    *("Exported 2027-01-08", "Erstellt am 08.01.2027", "All amounts in EUR", "EUR"),
    *("IBAN DE89 3704 0044 0532 0130 00", "Buchungen", "Movimientos", "Liste des opérations"),
]
ROWS = [
    *("2027-01-01,Brought forward,,", "2027-01-04,Refund TotalEnergies,,20.00"),
    *("04JAN2027,Refund,,-20.00", "2027-01-04T10:00:00.123456Z,Refund,,-20.00"),
]


def test_csv_accepts_date_range_title(stack, directory):
    network = start_network(stack, directory, 5, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    prefixes = [f"{title}\n{HEADER}" for title in TITLES] + [f"{HEADER}\n{row}" for row in ROWS]
    refused_cases = []
    for index, prefix in enumerate([HEADER] if IS_CONTROL else prefixes):
        (path := directory / "export.csv").write_text(
            f"{prefix}\n2027-01-08,{code},TX{index},{50 + index}.00\n"
        )
        save_profile(network, path, "--note", "Brought forward")
        balance = client.get_balance()
        network.try_command("deposit", "--csv", path)
        if client.get_balance() == balance:
            refused_cases.append(prefix.replace(HEADER, "HEADER"))
    assert_no_bug(refused_cases, f"{len(refused_cases)} not credited: {refused_cases}")
