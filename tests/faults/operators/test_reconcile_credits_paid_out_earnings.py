"""O5: `reconcile` must credit the earnings since the backup that a payout has covered.

A volunteer spends the backup's earnings on an upload, earns more, and is paid those. In the
control, the backup follows the upload.
"""

from harness.devnet import Client
from harness.earnings import stop_epochs
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until


def run_epochs(network, volunteer):
    balance = volunteer.get_balance()
    network.run_command("publish", "--param", "epoch_s=1")
    network.start_ledgers("--audit-interval", "0.05s")
    wait_until(lambda: volunteer.get_balance() > balance, 120, "the volunteer has new earnings")
    stop_epochs(network)


def test_reconcile_credits_paid_out_earnings(stack, directory, restore_ledger):
    network = start_network(stack, directory, price_floor=10**8, price_ceiling=10**9)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "first"))
    chunk_count = network.count_payments()
    run_epochs(network, volunteer)
    price = volunteer.get_balance() // chunk_count
    network.run_command("publish", "--param", f"price_floor={price}")
    wait_until(lambda: network.run_command("status")["outdated_node_count"] == 0, 60, "adoption")
    if not IS_CONTROL:
        backup = network.create_backup()
    volunteer.run_command("put", write_random_file(directory / "second"))
    if IS_CONTROL:
        backup = network.create_backup()
    run_epochs(network, volunteer)
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    require_condition(volunteer.get_balance() == 0, "the payout has emptied the account")

    restore_ledger(network, backup)
    network.run_command("reconcile", "--last-payout", "january")
    balance = volunteer.get_balance()
    assert_no_bug(balance != 0, f"payout of {paid_amount}; the balance was 0, and is {balance}")
