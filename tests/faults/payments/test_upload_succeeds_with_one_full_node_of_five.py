"""No single node fails an upload in a network of five.

Four nodes quote 100, 100, 136 and 136, and the fifth is 97% full. In the control, it is empty.
"""

import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


def test_upload_succeeds_with_one_full_node_of_five(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "archive", 40 * MIB))
    time.sleep(3)
    for index, fullness in {2: 0.52, 3: 0.52, 4: 0.1 if IS_CONTROL else 0.97}.items():
        network.set_fullness(index, fullness)
    time.sleep(8)
    outcome = client.try_command("put", write_random_file(directory / "clip"), "--retry-for", "20s")
    print(network.fetch_node_status(4)["state"], outcome.output.get("error"))
    assert_no_bug(outcome.exit_status != 0, f"put: {describe_outcome(outcome)}")
