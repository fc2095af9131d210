"""Put pays only about 3 s ahead (at least 16 chunks, and 32 at the start).

All nodes are killed during a put at 1 MiB/s. The ledger stays up. In the control, no node is
killed.
"""

import time

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file

PRICE = 100
# The largest documented lead of 32 chunks, and as many again for running transfers.
MAX_PREPAID_COUNT = 64


def test_outage_pays_only_seconds_ahead(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_ledgers()
    network.add_custom_nodes([[]] * 5)
    client = network.create_client("client", 10**6)
    path = write_random_file(directory / "clip.mov", 160 * MIB)
    process = network.start_command(client, "put", path, "--bwlimit", "1M")
    time.sleep(12)
    if not IS_CONTROL:
        for node in network.nodes:
            node.kill()
    earlier_count = network.count_payments()
    time.sleep(10)
    later_count = network.count_payments() - earlier_count
    process.terminate()
    prepaid_count = network.wait_for_outcome(process).output["prepaid_amount"] // PRICE
    summary = f"{prepaid_count} chunks are prepaid; {later_count} were paid in the last 10 s"
    assert_no_bug(prepaid_count > MAX_PREPAID_COUNT, summary)
