"""Pay for holding, on real processes."""

import os

import pytest

from harness.ledger import create_ledger_network
from harness.placement import fetch_holders, fetch_positions, rank_nodes
from harness.programs import build_command, wait_until

FILE_COUNT = 24
DISCARDING_INDEX = 9
SAMPLE_COUNT = 1500
# A node's count of passed audits has a standard deviation of at most 0.013 * SAMPLE_COUNT.
TOLERANCE = 0.12


@pytest.fixture
def network(tmp_path):
    """Six large nodes, three small ones, and one that signs receipts but stores nothing."""
    parameters = {"epoch_s": 1, "standby_count": 0, "price_floor": 10**6, "price_ceiling": 10**6}
    with create_ledger_network(tmp_path, **parameters) as ledger_network:
        ledger_network.start_ledgers("--audit-interval", "0.005s")
        ledger_network.add_nodes(6)
        ledger_network.add_nodes(3, "--positions", 4)
        behavior = ("--behavior", "receipt-without-storing")
        ledger_network.add_nodes(1, *behavior, program="larkspur-node-dishonest")
        client = ledger_network.create_client("client", 10**9)
        for _ in range(FILE_COUNT):
            client.run_command("put", "-", stdin=os.urandom(100))
        yield ledger_network


def list_nodes(network):
    nodes = {node["node_id"]: node for node in network.run_command("nodes")["nodes"]}
    return [nodes[node_id] for node_id in network.node_ids]


def measure_incomes(network):
    """Returns each node's earnings from the next SAMPLE_COUNT audits of chunks."""

    def count_passes(nodes):
        return sum(node["passed_audit_count"] for node in nodes)

    epoch = network.run_command("status")["epoch_number"]
    wait_until(lambda: network.run_command("status")["epoch_number"] > epoch + 2, 60, "epochs end")
    before = list_nodes(network)
    pass_count = count_passes(before) + 5 * SAMPLE_COUNT
    wait_until(lambda: count_passes(list_nodes(network)) > pass_count, 300, "audits pass")
    after = list_nodes(network)
    return [
        new["earned_amount"] - old["earned_amount"] for old, new in zip(before, after, strict=True)
    ]


def measure_held_shares(network, running_indexes):
    """Returns each node's share of the chunks, or nothing while one is missing from its group."""
    nodes = [
        {"status_url": network.get_status_url(i), "node_id": network.node_ids[i]}
        for i in running_indexes
    ]
    positions = fetch_positions(nodes)
    holders = fetch_holders(nodes)
    # A surplus copy outside the group is not audited.
    groups = {
        address: set(rank_nodes(positions, address)[:5]) - {network.node_ids[DISCARDING_INDEX]}
        for address in holders
    }
    if any(groups[address] - holders[address] for address in holders):
        return []
    return [
        sum(node_id in group for group in groups.values()) / len(groups)
        for node_id in network.node_ids
    ]


def assert_incomes_follow_holdings(network, running_indexes):
    held_shares = wait_until(
        lambda: measure_held_shares(network, running_indexes), 180, "repair ends"
    )
    incomes = measure_incomes(network)
    earned_shares = [income / sum(incomes) * sum(held_shares) for income in incomes]
    print(f"held {held_shares}\nearned {earned_shares}")
    assert earned_shares == pytest.approx(held_shares, abs=TOLERANCE)
    assert max(held_shares) - min(share for share in held_shares if share) > 2 * TOLERANCE
    return incomes


def test_node_that_stores_nothing_is_suspended_and_returns(tmp_path):
    with create_ledger_network(tmp_path, epoch_s=1) as network:
        network.start_ledgers("--audit-interval", "0.02s", "--suspend-after", "4s")
        network.add_nodes(4)
        behavior = ("--behavior", "receipt-without-storing")
        network.add_nodes(1, *behavior, program="larkspur-node-dishonest")
        network.create_client("client", 10**9).run_command("put", "-", stdin=os.urandom(100))

        def list_states():
            return [node["state"] for node in list_nodes(network)]

        wait_until(lambda: list_states() == ["active"] * 4 + ["suspended"], 90, "a suspension")
        network.nodes[4].stop()
        command = network.nodes[4].command
        command[:] = build_command("larkspur-node", *command[1 : -len(behavior)])
        network.nodes[4].start()
        wait_until(lambda: list_states() == ["active"] * 5, 90, "the node is reinstated")


def test_income_follows_data(network):
    incomes = assert_incomes_follow_holdings(network, range(10))
    discarding_node = list_nodes(network)[DISCARDING_INDEX]
    assert discarding_node["earned_amount"] == 0
    assert discarding_node["failed_audit_count"] > 0

    def get_reported_amount():
        return network.fetch_node_status(0)["earned_amount"] or 0

    wait_until(lambda: get_reported_amount() >= incomes[0] > 0, 60, "the operator sees earnings")

    network.nodes[5].stop()
    network.add_nodes(2)
    incomes = assert_incomes_follow_holdings(network, [*range(5), *range(6, 12)])
    assert incomes[5] == 0
    assert min(incomes[10:]) > 0
    assert network.run_command("check")["is_balanced"]
