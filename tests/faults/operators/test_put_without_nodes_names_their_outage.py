"""While the ledger runs and all nodes are down, `put` must end with `network_unreachable`."""

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import assert_no_bug
from harness.footage import write_random_file


@pytest.mark.parametrize("restarts_ledger", [False, True])
def test_put_without_nodes_names_their_outage(stack, directory, restarts_ledger):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "first"))
    network.stop_nodes()
    if restarts_ledger:
        network.start_ledgers()
    outcome = client.try_command("put", write_random_file(directory / "next"), "--retry-for", 0)
    assert_no_bug(
        outcome.get_error_code() != "network_unreachable", f"put: {outcome.output.get('error')}"
    )
