"""Nodes that were absent during a payout must not confirm old books that lack it.

In the control, the nodes that return first have witnessed the payout.
"""

import shutil
import time

from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until


def test_stale_nodes_confirm_old_books(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
    earnings = volunteer.get_balance()
    network.stop_ledgers()
    snapshot = shutil.copytree(network.ledger_directory, directory / "snapshot")
    if not IS_CONTROL:
        network.stop_nodes(range(2))
    network.start_ledgers()
    first_items = network.run_command("payout", "--reference", "january")["items"]

    network.stop_ledgers()
    network.stop_nodes()
    shutil.rmtree(network.ledger_directory)
    snapshot.rename(network.ledger_directory)
    for node in network.nodes[:2]:
        node.start()
    network.start_ledgers()
    for _ in range(3):
        second = network.try_command("payout", "--reference", "february")
        if second.get_error_code() != "ledger_unavailable":
            break
    total = sum(item["amount"] for item in first_items + second.output.get("items", []))
    assert_no_bug(
        total > earnings,
        f"{earnings} earned, {total} paid out; second payout: {describe_outcome(second)}",
    )
