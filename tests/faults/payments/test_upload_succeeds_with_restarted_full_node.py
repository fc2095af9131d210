"""C2: no single full node fails an upload in a network of five.

Four nodes quote 100, 100, 136 and 136. The fifth is full, lacks a few chunks, and is restarted. In
the control, it is not restarted.
"""

import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file


def test_upload_succeeds_with_restarted_full_node(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "archive", 60 * MIB))
    time.sleep(3)
    for index, fullness in {2: 0.51, 3: 0.51, 4: 0.97}.items():
        network.set_fullness(index, fullness)
    time.sleep(8)
    client.run_command("put", write_random_file(directory / "overflow", 4 * MIB))
    if not IS_CONTROL:
        network.nodes[4].stop()
        network.nodes[4].start()
    # After 30 s, the node activates the positions that lack no chunk.
    time.sleep(40)
    outcome = client.try_command("put", network.write_small_chunks("card", 20))
    reason = network.fetch_node_status(4)["state_reason"]
    assert_no_bug(outcome.exit_status != 0, f"put: {outcome.output.get('error')}; node 4: {reason}")
