"""M14: "`reverse` your entry and import again" must leave the account's earnings payable.

A volunteer with earnings spends part of a manual deposit. The import holds the transfer's row back,
and the treasurer follows its message. In the control, the manual deposit has the bank's id.
"""

import time

import pytest

from harness.bank_exports import save_profile
from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until


@pytest.mark.slow
def test_advised_reversal_keeps_earnings(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9, "currency": "EUR"}
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 10**6, 180, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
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
