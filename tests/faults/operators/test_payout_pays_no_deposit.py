"""Regression: `payout` pays out a deposit or a transfer once earlier earnings have been used.

Two accounts earn. One spends its earnings on an upload and then receives a transfer. The other
transfers its earnings away and then makes a deposit. In the control the earnings are paid out
instead of being used.
"""

import time

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.programs import wait_until

PRICE = 100_000
CREDIT = 500_000_000
SMALL_UPLOAD_COST = 4 * PRICE


def test_payout_pays_no_deposit(directory):
    parameters = {"currency": "EUR", "epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    with create_ledger_network(directory, **parameters) as network:
        network.start_ledgers("--audit-interval", "0.05s")
        network.add_nodes(4)
        network.add_nodes(3)
        spender, donor = Client(directory / "operator0"), Client(directory / "operator4")
        payer = network.create_client("payer", 10**11)
        payer.run_command("put", write_random_file(directory / "footage", 1000))
        wait_until(
            lambda: min(spender.get_balance(), donor.get_balance()) >= SMALL_UPLOAD_COST,
            240,
            "both accounts have earnings",
        )
        assignments = ("epoch_s=86400", f"price_floor={PRICE}", f"price_ceiling={10 * PRICE}")
        network.run_command("publish", "--param", *assignments)
        time.sleep(3)

        if IS_CONTROL:
            network.run_command("payout", "--reference", "first")
        else:
            while (balance := spender.get_balance()) >= SMALL_UPLOAD_COST:
                spender.run_command("put", write_random_file(directory / f"clip{balance}", 1000))
            accounts = (donor.get_account(), payer.get_account())
            network.run_command("transfer", *accounts, donor.get_balance(), "--reference", "gift")
        earnings = {client.get_account(): client.get_balance() for client in (spender, donor)}
        accounts = (payer.get_account(), spender.get_account())
        network.run_command("transfer", *accounts, CREDIT, "--reference", "grant")
        network.run_command("deposit", donor.get_account(), CREDIT, "--reference", "bank-1")

        items = network.run_command("payout", "--reference", "second")["items"]
        paid = dict.fromkeys(earnings, 0) | {i["account"]: i["amount"] for i in items}
        rows = [
            f"after a {kind}: {earnings[account]} units of earnings left, {paid[account]} paid out"
            for kind, account in zip(("transfer", "deposit"), earnings, strict=False)
        ]
        assert_no_bug(
            any(paid[account] > earnings[account] for account in earnings), "; ".join(rows)
        )
