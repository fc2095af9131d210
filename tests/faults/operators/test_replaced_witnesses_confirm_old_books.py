"""Witnesses that were replaced during their outage must not allow a second payout on old books.

In the control, they stop only after the payout.
"""

import shutil
import signal
import time

import pytest

from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until

WITNESS_COUNT = 8


def list_witness_indexes(network):
    rows = network.query_books("SELECT lower(hex(node_id)) FROM witnesses")
    return [network.node_ids.index(node_id) for (node_id,) in rows]


@pytest.mark.slow
def test_replaced_witnesses_confirm_old_books(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 14, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(32)  # The ledger records its witnesses every 30 s.
    earnings = volunteer.get_balance()
    absent_indexes = list_witness_indexes(network)[: WITNESS_COUNT // 2 + 1]
    network.ledgers[0].send_signal(signal.SIGSTOP)
    snapshot = shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.ledgers[0].send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        for index in absent_indexes:
            network.nodes[index].stop()
    first = network.try_command("payout", "--reference", "january", "--timeout", "120s")

    network.stop_ledgers()
    network.stop_nodes()
    shutil.rmtree(network.ledger_directory)
    snapshot.rename(network.ledger_directory)
    for index in absent_indexes:
        network.nodes[index].start()
    network.start_ledgers()
    second = network.try_command("payout", "--reference", "february", "--timeout", "90s")
    total = first.output.get("total_amount", 0) + second.output.get("total_amount", 0)
    assert_no_bug(
        total > earnings,
        f"{earnings} earned, {total} paid out; "
        f"first payout: {describe_outcome(first)}; second: {describe_outcome(second)}",
    )
