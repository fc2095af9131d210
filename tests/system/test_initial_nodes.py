"""The first nodes of a new network."""

from harness.footage import MIB
from harness.ledger import create_ledger_network


def test_two_initial_nodes_wait_for_witness_with_little_traffic(tmp_path):
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers()
        network.add_nodes(2)
        assert network.fetch_node_status(0)["sent_bytes"] < 2 * MIB
