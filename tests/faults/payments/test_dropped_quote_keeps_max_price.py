"""The ledger must not charge more than the price that the client has agreed to.

Three of five nodes quote the floor, and two much more. One of the three is revoked while the
client's payments wait for the ledger.
"""

import signal
import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

MAX_PRICE = 100


@pytest.mark.known_bug
def test_dropped_quote_keeps_max_price(stack, directory):
    network = start_network(stack, directory, node_count=5)
    network.create_client("other", BALANCE).run_command(
        "put", write_random_file(directory / "archive", 64 * MIB)
    )
    for index in (3, 4):
        network.set_fullness(index, 0.75)
    network.wait_for_nodes()
    network.run_command("status")

    payer = network.create_client("payer", BALANCE)
    initial_count = network.count_payments()
    card = network.write_small_chunks("card", 1000)
    process = network.start_command(payer, "put", card, "--max-price", MAX_PRICE)
    wait_until(lambda: network.count_payments() > initial_count, 60, "a payment", 0.005)
    process.send_signal(signal.SIGSTOP)
    require_condition(process.poll() is None, "the upload is running")
    if not IS_CONTROL:
        network.run_command("revoke-node", network.node_ids[0], "--force")
    time.sleep(0.1)
    process.send_signal(signal.SIGCONT)
    outcome = network.wait_for_outcome(process)

    query = "SELECT count(*), max(price) FROM payments WHERE price > ?"
    ((payment_count, max_price),) = network.query_database(query, MAX_PRICE)
    assert_no_bug(
        payment_count > 0,
        f"{payment_count} chunks cost up to {max_price} with --max-price {MAX_PRICE}; `put` ended "
        f"with {outcome.get_error_code()}",
    )
