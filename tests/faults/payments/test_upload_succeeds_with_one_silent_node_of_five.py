"""No single node fails an upload in a network of five, even if it signs no quote or refusal.

The other nodes quote 100, 100, 136 and 136. In the control, the fifth is honest.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_upload_succeeds_with_one_silent_node_of_five(stack, directory):
    network = start_network(stack, directory, 0)
    network.add_custom_nodes([[]] * 4 + [[] if IS_CONTROL else ["--behavior", "refused-quotes"]])
    network.wait_for_nodes()
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "archive", 40 * MIB))
    wait_until(
        lambda: len(network.list_chunks(2) & network.list_chunks(3)) >= network.count_payments(),
        120,
        "nodes 2 and 3 have all chunks",
    )
    for index in (2, 3):
        network.set_fullness(index, 0.52)
    network.wait_for_nodes()
    outcome = client.try_command("put", write_random_file(directory / "clip"), "--retry-for", "10s")
    assert_no_bug(outcome.exit_status != 0, f"put: {outcome.output.get('error')}")
