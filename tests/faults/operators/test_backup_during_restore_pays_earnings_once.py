"""O5: a backup from before `reconcile` must not make a later restore pay its earnings twice.

In the control, that backup is taken right after `reconcile`.
"""

from harness.devnet import Client
from harness.earnings import stop_epochs
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until


def test_backup_during_restore_pays_earnings_once(stack, directory, restore_ledger):
    network = start_network(stack, directory, price_floor=10**8, price_ceiling=10**9)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    restore_ledger(network, network.create_backup())
    network.run_command("publish", "--param", "epoch_s=1")
    network.start_ledgers("--audit-interval", "0.05s")
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    stop_epochs(network)
    earnings, daily_backup = volunteer.get_balance(), directory / "daily-backup"
    if not IS_CONTROL:
        network.run_command("backup", daily_backup)
    network.run_command("reconcile", "--no-payouts")
    if IS_CONTROL:
        network.run_command("backup", daily_backup)
    total = network.run_command("payout", "--reference", "january")["total_amount"]

    restore_ledger(network, daily_backup)
    network.run_command("reconcile", "--last-payout", "january")
    total += network.run_command("payout", "--reference", "february")["total_amount"]
    assert_no_bug(total > earnings, f"{earnings} earned, {total} paid out")
