"""A witness that has no checkpoint must not complete the majority for a payout on old books.

The only node of both majorities returns on an empty disk. In the control, it keeps its disk.
"""

import shutil
import time

from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until


def test_empty_witness_confirms_old_books(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
    earnings = volunteer.get_balance()
    wait_until(lambda: len(network.query_books("SELECT 1 FROM witnesses")) == 7, 60, "7 witnesses")
    network.stop_ledgers()
    snapshot = shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.stop_nodes(range(3))
    network.start_ledgers()
    total = network.run_command("payout", "--reference", "january")["total_amount"]

    network.stop_ledgers()
    network.stop_nodes()
    shutil.rmtree(network.ledger_directory)
    snapshot.rename(network.ledger_directory)
    for name in () if IS_CONTROL else ("state", "chunks"):
        shutil.rmtree(network.get_data_directory(3) / name)
    for node in network.nodes[:4]:
        node.start()
    network.start_ledgers()
    second = network.try_command("payout", "--reference", "february")
    total += second.output.get("total_amount", 0)
    assert_no_bug(
        total > earnings,
        f"{earnings} earned, {total} paid out; second payout: {describe_outcome(second)}",
    )
