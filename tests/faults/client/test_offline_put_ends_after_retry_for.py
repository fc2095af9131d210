"""C8: `put --retry-for 5s` ends soon after the ledger and the nodes have stopped answering.

In the control, the nodes stay up.
"""

import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import wait_until


def test_offline_put_ends_after_retry_for(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    card = network.write_small_chunks("card", 3000, 20000)
    process = network.start_command(client, "put", card, "--bwlimit", "1M", "--retry-for", "5s")
    wait_until(lambda: network.count_payments() > 100, 60, "100 chunks are paid")
    start_time = time.monotonic()
    network.ledgers[0].kill()
    time.sleep(2)
    network.stop_nodes([] if IS_CONTROL else None)
    outcome = network.wait_for_outcome(process)
    elapsed_s = time.monotonic() - start_time
    assert_no_bug(elapsed_s > 25, f"{describe_outcome(outcome)} after {elapsed_s:.0f} s")
