"""M11: rows below a pending heading are not credited. In the control, the heading is "Pending"."""

from harness.bank_exports import save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug

HEADER = "Date,Description,Transaction ID,Amount"
PREFIXES = [
    f"{HEADER}\n2027-01-08,Pending,,50.00",
    f"{HEADER}\nPending,2027-01-08,,50.00",
    f"{HEADER}\nPending transactions as of,08/01/2027,,50.00",
    f"{HEADER}\nPending,1,,50.00",
    f"{HEADER}\nPending transactions,,1,50.00",
    f"{HEADER}\nPending,2027-01-08,10:30,",
    f"{HEADER}\nPending,01-Jan-2027,08-Jan-2027,",
    f"Pending transactions (not included in the balance)\n{HEADER}",
    f"Vorgemerkte Umsätze (nicht im Saldo enthalten)\n{HEADER}",
    f"Pending transactions,1\n{HEADER}",
]


def test_csv_holds_rows_below_dated_pending_heading(stack, directory):
    network = start_network(stack, directory, 5, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    (sample := directory / "sample.csv").write_text(f"{HEADER}\n2027-01-07,{code},S1,50.00\n")
    save_profile(network, sample)
    credited_cases = []
    for index, prefix in enumerate(
        [f"{HEADER}\nPending", f"Pending\n{HEADER}"] if IS_CONTROL else PREFIXES
    ):
        (path := directory / "export.csv").write_text(
            f"{prefix}\n2027-01-08,{code},TX{index},50.00\n"
        )
        balance = client.get_balance()
        outcome = network.try_command("deposit", "--csv", path)
        if client.get_balance() != balance:
            credited_cases.append((prefix.replace(HEADER, "HEADER"), outcome.exit_status))
    assert_no_bug(credited_cases, f"credited, with the exit status: {credited_cases}")
