"""Regression: `reconcile` covers a forgotten payout with the earnings since the restore, instead of
crediting the earnings that the payout covered. In the control `reconcile` runs before those are
earned.
"""

import time

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.programs import wait_until

# An epoch without a passed audit releases nothing.
WITHOUT_AUDITS = ("--audit-interval", "100d")


def accrue_earnings(network: LedgerNetwork, volunteer: Client, min_balance: int) -> int:
    network.start_ledgers("--audit-interval", "0.05s")
    wait_until(lambda: volunteer.get_balance() >= min_balance, 240, "the nodes earn")
    network.start_ledgers(*WITHOUT_AUDITS)
    time.sleep(3)
    return volunteer.get_balance()


def test_reconcile_keeps_new_earnings(directory, restore_ledger):
    parameters = {"epoch_s": 1, "price_floor": 10**6, "price_ceiling": 10**7}
    with create_ledger_network(directory, **parameters) as network:
        network.start_ledgers(*WITHOUT_AUDITS)
        network.add_nodes(7)
        volunteer = Client(directory / "operator0")
        client = network.create_client("client", 10**9)
        client.run_command("put", write_random_file(directory / "clip", 1000))
        network.run_command("backup", directory / "backup")
        accrue_earnings(network, volunteer, 20_000)
        payout = network.run_command("payout", "--reference", "january")

        restore_ledger(network, directory / "backup", *WITHOUT_AUDITS)
        if IS_CONTROL:
            network.run_command("reconcile", "--last-payout", "january")
        expected = accrue_earnings(network, volunteer, 10_000)
        network.run_command("reconcile", "--last-payout", "january")
        balance = volunteer.get_balance()
        assert_no_bug(
            balance < expected,
            f"{payout['total_amount']} units were earned and paid before the loss, and {expected} "
            f"earned since the restore; the balance after reconcile is {balance}",
        )
