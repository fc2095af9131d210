"""A network file with other parameters than the network's gives a named error."""

import json

import pytest

from harness.ledger import create_ledger_network


def write_network_file(source, destination, **parameters):
    document = json.loads(source.read_text())
    document["parameters"].update(parameters)
    destination.write_text(json.dumps(document))
    return destination


@pytest.fixture
def smaller_groups(devnet, tmp_path):
    """With this file, two receipts would count as saved and three copies as safe to erase."""
    return write_network_file(devnet.network_file, tmp_path / "edited.json", group_size=3)


def test_client_neither_saves_nor_verifies(client, smaller_groups):
    link = client.run_command("put", "-", stdin=b"footage")["link"]
    outcome = client.try_command("put", "-", "--network", smaller_groups, stdin=b"other footage")
    assert (outcome.exit_status, outcome.get_error_code()) == (1, "invalid_network_file")
    assert "group_size 3" in outcome.output["error"]["message"]
    outcome = client.try_command("verify", link, "--network", smaller_groups, "--retry-for", 0)
    assert "other parameters" in outcome.output["error"]["message"]


def test_node_neither_registers_nor_joins(devnet, node, smaller_groups):
    node.settings["network"] = smaller_groups
    assert node.try_command().get_error_code() == "invalid_network_file"
    node.settings["network"] = devnet.network_file
    node.start()
    node.wait_for_status(bool, "the node is registered")
    node.stop()
    node.settings["network"] = smaller_groups
    node.start()
    status = node.wait_for_status(
        lambda status: "other parameters" in status["state_reason"], "the cause is named"
    )
    assert (status["state"], status["peer_count"]) == ("probing", 0)


def test_client_passes_over_ledger_process_with_other_parameters(tmp_path):
    with create_ledger_network(tmp_path, ledger_count=2) as network:
        network.start_ledgers()
        client = network.create_client("client", 5)
        write_network_file(network.network_file, network.network_file, standby_count=0)
        network.ledgers[0].stop()
        network.ledgers[0].start()
        network.run_command("replica", "list", "--connect", network.endpoints[0])
        assert client.get_balance() == 5


def test_new_price_range_stops_uploads_until_the_client_has_the_file(tmp_path):
    with create_ledger_network(tmp_path, group_size=3) as network:
        network.start_ledgers()
        network.add_nodes(3)
        client = network.create_client("client", 10_000)
        link = client.run_command("put", "-", stdin=b"footage")["link"]
        write_network_file(
            network.network_file, network.network_file, price_floor=50, price_ceiling=2000
        )
        network.start_ledgers()
        outcome = client.try_command("put", "-", stdin=b"x")
        assert (outcome.exit_status, outcome.get_error_code()) == (1, "invalid_network_file")
        assert "the ledger has 50 and 2000" in outcome.output["error"]["message"]
        client.run_command("verify", link)
        client.run_command("init", "--network", network.network_file)
        # The nodes still have the old file.
        result = client.run_command("put", "-", stdin=b"x")
        assert result["paid_amount"] == 100 * result["paid_chunk_count"] > 0
