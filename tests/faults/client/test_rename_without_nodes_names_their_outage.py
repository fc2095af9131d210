"""With only the nodes down, `rename` names their outage and not one of the ledger."""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_rename_without_nodes_names_their_outage(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip"))
    network.stop_nodes()
    outcome = client.try_command("rename", "clip", "film", "--retry-for", 0)
    assert_no_bug(outcome.get_error_code() != "network_unreachable", describe_outcome(outcome))
