"""An import does not silently credit a transfer that was entered by hand.

In the control, the manual entry has the bank's id as its reference.
"""

from harness.bank_exports import save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def test_manual_deposit_is_credited_once(stack, directory):
    network = start_network(stack, directory, 0, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    reference = "TX99001042" if IS_CONTROL else "bank-1042"
    network.run_command("deposit", client.get_account(), "EUR 50", "--reference", reference)
    path = directory / "export.csv"
    path.write_text(f"Transaction ID,Amount,Currency,Text\nTX99001042,50.00,EUR,{code}\n")
    save_profile(network, path)
    outcome = network.try_command("deposit", "--csv", path)
    euros = client.get_balance() / 10**7
    assert_no_bug(
        euros > 50 and not outcome.stderr,
        f"EUR {euros:.2f} credited for one transfer of EUR 50; import: "
        f"{describe_outcome(outcome)}, "
        f"stderr {outcome.stderr!r}",
    )
