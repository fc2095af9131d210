"""No single full node fails an upload.

Five honest nodes have the setting uplink = 1Mbit. Four have room and equal prices, and the fifth
is full. In the control, the fifth has room too.
"""

import time

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file

FULL_NODE_INDEX = 4


def test_upload_succeeds_when_coordinator_is_full(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_ledgers()
    network.add_custom_nodes([["--positions", "16", "--uplink", "1Mbit"]] * 5)
    client = network.create_client("client", 10**6)
    client.run_command("put", write_random_file(directory / "archive", 8 * MIB))
    time.sleep(2)
    # The restarts also reset the peak rates that the nodes have measured on the loopback device.
    for index in range(5):
        network.set_fullness(index, 1.0 if index == FULL_NODE_INDEX and not IS_CONTROL else 0.01)
    time.sleep(3)

    # Small chunks keep those measured rates below the setting.
    source = network.write_small_chunks("card", 200)
    outcome = client.try_command("put", source, "--retry-for", "60s", "--log-level", "debug")
    refusal_count = outcome.stderr.count("no space for")
    assert_no_bug(
        outcome.exit_status != 0,
        f"status {outcome.exit_status} after {refusal_count} refusals by the full node: "
        f"{outcome.output.get('error')}",
    )
