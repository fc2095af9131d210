"""No single full or dishonest node fails an upload, also in a network of seven nodes.

Six honest nodes quote 100, 100, 136, 244, 424 and 424, and the seventh refuses every quote with
network_full. In the control, the seventh quotes too.
"""

import time

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file

FULLNESS_VALUES = (0.3, 0.3, 0.52, 0.62, 0.72, 0.72)


def test_upload_succeeds_with_one_refusing_node(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_ledgers()
    network.add_custom_nodes([["--positions", "16"]] * 7)
    client = network.create_client("client", 10**9)
    client.run_command("put", write_random_file(directory / "archive", 40 * MIB))
    time.sleep(3)
    for index, fullness in enumerate(FULLNESS_VALUES):
        network.set_fullness(index, fullness)
    if not IS_CONTROL:
        node = network.nodes[-1]
        node.stop()
        node.command[0] += "-dishonest"
        node.command += ["--behavior", "refused-quotes"]
        node.start()
    time.sleep(8)

    outcome = client.try_command("put", network.write_small_chunks("card", 1500))
    assert_no_bug(
        outcome.exit_status != 0,
        f"status {outcome.exit_status} after {outcome.output['chunk_count']} saved chunks: "
        f"{outcome.output.get('error')}",
    )
