"""Running nodes follow a published position_count in both directions."""

from harness.footage import MIB, write_random_file
from harness.ledger import create_ledger_network
from harness.programs import wait_until

NODE_COUNT = 9


def publish_position_count(network, position_count):
    network.run_command("publish", "--param", f"position_count={position_count}")

    def have_all_adopted():
        statuses = map(network.fetch_node_status, range(NODE_COUNT))
        return all(status["position_count"] == position_count for status in statuses)

    wait_until(have_all_adopted, 600, f"all nodes have {position_count} positions")


def test_footage_stays_readable_when_the_position_count_changes(tmp_path):
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers()
        network.add_nodes(NODE_COUNT)
        client = network.create_client("client", 10**9)
        source = write_random_file(tmp_path / "clip", 12 * MIB)
        link = client.run_command("put", source)["link"]
        for position_count in (2, 32):
            publish_position_count(network, position_count)
            copy = tmp_path / f"copy{position_count}"
            client.run_command("get", link, copy)
            assert copy.read_bytes() == source.read_bytes()
