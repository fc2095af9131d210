"""One old replica and one empty one must not confirm a rolled-back database without a restore.

Replica 0 shares the ledger's host, and returns to the same snapshot. Replica 1 loses its log.
Replica 2 is intact, but was off during the payout.
"""

import shutil

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.log_faults import (
    get_replica_directory,
    replace_directory,
    start_replicas,
    wait_for_log_state,
)
from harness.programs import wait_until

PRICE = 10**6
DEPOSIT_AMOUNT = 777


def test_old_and_empty_replicas_repeat_no_payout(stack, directory):
    network = start_network(
        stack,
        directory,
        serve_arguments=("--audit-interval", "0.1s"),
        price_floor=PRICE,
        price_ceiling=10 * PRICE,
        epoch_s=3,
    )
    old_replica, empty_replica, lagging_replica = network.log_replicas.daemons
    payer = network.create_client("payer", BALANCE)
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(Client(directory / "operator0").get_balance, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")

    host_directories = [network.ledger_directory, get_replica_directory(old_replica)]
    network.stop_ledgers()
    old_replica.stop()
    for index, path in enumerate(host_directories):
        shutil.copytree(path, directory / f"snapshot{index}")
    start_replicas([old_replica])
    network.start_ledgers()
    network.wait_for_replicas()

    lagging_replica.stop()
    network.run_command("deposit", payer.get_account(), DEPOSIT_AMOUNT, "--reference", "bank-2")
    expected_balance = payer.get_balance()
    first_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    require_condition(first_amount > 0, "the first payout has paid the earnings")

    for daemon in (network.ledgers[0], old_replica, empty_replica):
        daemon.kill()
    for index, path in enumerate(host_directories):
        replace_directory(directory / f"snapshot{index}", path)
    if not IS_CONTROL:
        shutil.rmtree(get_replica_directory(empty_replica))
    start_replicas(network.log_replicas.daemons)
    network.ledgers[0].start()

    # A refusal and a pending restore are both correct.
    wait_for_log_state(network, "writing", 30)
    payout = network.try_command("payout", "--reference", "february", "--timeout", "30s")
    second_amount = payout.output.get("total_amount", 0)
    is_restore_pending = network.try_command("status").output.get("is_restore_pending")
    balance = payer.try_command("wallet", "balance", "--retry-for", "10s").output.get("balance")
    assert_no_bug(
        second_amount > 0 or (balance not in (None, expected_balance) and not is_restore_pending),
        f"the payouts are {first_amount} and {second_amount}; the balance is {balance}, "
        f"expected {expected_balance}; is_restore_pending is {is_restore_pending}",
    )
