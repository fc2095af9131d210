"""M14: "`reverse` your entry and import again" must leave the account's earnings payable.

A volunteer with earnings spends part of a manual deposit. The import holds the transfer's row back,
and the treasurer follows its message. In the control, the manual deposit has the bank's id.
"""

import pytest

from harness.bank_exports import save_profile
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file


@pytest.mark.slow
def test_advised_reversal_keeps_earnings(stack, directory):
    network = start_earning_network(stack, directory, currency="EUR")
    _, volunteer = accrue_earnings(network, threshold=10**6, timeout_s=180)
    code = volunteer.run_command("wallet", "balance")["payment_code"]
    reference = "bank-1" if IS_CONTROL else "by-phone"
    network.run_command("deposit", code, "EUR 500", "--reference", reference)
    volunteer.run_command("put", write_random_file(directory / "own-clip"))
    expected_balance = volunteer.get_balance()
    expected_amount = network.run_command("payout", "--dry-run")["total_amount"]

    (export := directory / "export.csv").write_text(f"id,text,amount\nbank-1,{code},500.00\n")
    save_profile(network, export)
    outcome = network.try_command("deposit", "--csv", export)
    if outcome.exit_status != 0:
        reason = outcome.output["deposits"][0]["reason"]
        require_condition("reverse that deposit and import again" in reason, reason)
        network.run_command("reverse", "--reference", reference)
        network.run_command("deposit", "--csv", export)
    require_condition(volunteer.get_balance() == expected_balance, "the balance is unchanged")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(
        paid_amount != expected_amount,
        f"{expected_amount} units were payable before the import, {paid_amount} are paid out",
    )
