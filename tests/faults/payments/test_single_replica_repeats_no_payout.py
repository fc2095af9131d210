"""With one log replica on the ledger's host, a snapshot pays the same earnings again.

Only that one replica returns with an old disk, and all other nodes run throughout. A refusal of
such a set, a refused payout and a pending restore are all correct.
In the control there are three replicas, of which one returns to the snapshot.
"""

import shutil

from harness.devnet import Client
from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until
from harness.store_faults import try_wait_until

PRICE = 10**6
DEPOSIT_AMOUNT = 777


def test_single_replica_repeats_no_payout(stack, directory):
    network = FaultNetwork(directory, stack, price_floor=PRICE, price_ceiling=10 * PRICE, epoch_s=3)
    network.replica_node_count = 3 if IS_CONTROL else 1
    network.start_ledgers("--audit-interval", "0.1s")
    network.add_nodes(7, "--positions", 16)

    def is_writing():
        return network.try_command("replica", "list").output.get("state") == "writing"

    if not try_wait_until(is_writing, 60):
        require_condition(not IS_CONTROL, "three replicas become the set")
        return
    payer = network.create_client("payer", BALANCE)
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(Client(directory / "operator0").get_balance, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")

    host_daemons = [network.nodes[0], network.ledgers[0]]
    host_directories = [network.get_data_directory(0), network.ledger_directory]
    for daemon in host_daemons:
        daemon.stop()
    for index, path in enumerate(host_directories):
        shutil.copytree(path, directory / f"snapshot{index}")
    for daemon in host_daemons:
        daemon.start()
    require_condition(try_wait_until(is_writing, 60), "the ledger writes again")
    network.run_command("deposit", payer.get_account(), DEPOSIT_AMOUNT, "--reference", "bank-2")
    expected_balance = payer.get_balance()
    first_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    require_condition(first_amount > 0, "the first payout has paid the earnings")

    for daemon in host_daemons:
        daemon.kill()
    for index, path in enumerate(host_directories):
        shutil.rmtree(path)
        shutil.copytree(directory / f"snapshot{index}", path)
    for daemon in host_daemons:
        daemon.start()
    try_wait_until(is_writing, 30)
    payout = network.try_command("payout", "--reference", "february", "--timeout", "30s")
    second_amount = payout.output.get("total_amount", 0)
    is_restore_pending = network.try_command("status").output.get("is_restore_pending")
    balance = payer.try_command("wallet", "balance", "--retry-for", "10s").output.get("balance")
    assert_no_bug(
        second_amount > 0 or (balance not in (None, expected_balance) and not is_restore_pending),
        f"the payouts are {first_amount} and {second_amount}; the balance is {balance}, "
        f"expected {expected_balance}; is_restore_pending is {is_restore_pending}",
    )
