"""Nodes that were offline during two steps of `section_depth` must rejoin and serve their chunks.

Three nodes return together, while the ledger and all bootstrap nodes run. Afterwards the other
nodes lose their chunks, so that a read depends on the three. In the control they miss one step.
"""

import shutil
import time

import pytest

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

# With 7 copies on 9 nodes, each chunk is on at least one of the absent nodes.
NODE_COUNT = 9
ABSENT_INDEXES = range(6, NODE_COUNT)
OTHER_INDEXES = range(6)
# A running node adopts a network file within 10 minutes.
TIMEOUT_S = 630


def publish_section_depth(network, depth):
    def try_publish():
        return network.try_command("publish", "--param", f"section_depth={depth}").exit_status == 0

    def is_split_complete():
        census = network.run_command("status")
        return census["outdated_node_count"] == 0 and census["splitting_node_count"] == 0

    wait_until(try_publish, 120, f"section_depth={depth} is published")
    wait_until(is_split_complete, 120, f"the running nodes have section_depth {depth}")


def wait_for_rejoin(network):
    """Returns the statuses of the returned nodes that have not rejoined within TIMEOUT_S."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        time.sleep(10)
        statuses = [
            (status["state"], status["peer_count"], status["state_reason"])
            for status in map(network.fetch_node_status, ABSENT_INDEXES)
            if (status["state"], status["peer_count"]) != ("active", NODE_COUNT - 1)
        ]
        log_message(statuses)
        if not statuses or time.monotonic() > deadline:
            return statuses


@pytest.mark.slow
def test_nodes_rejoin_after_two_splits(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    client = network.create_client("client", BALANCE)
    write_random_file(directory / "clip", 3 * MIB)
    link = client.run_command("put", directory / "clip")["link"]

    def has_all_copies():
        chunk_sets = [network.list_chunks(index) for index in range(NODE_COUNT)]
        return sum(map(len, chunk_sets)) >= 7 * len(set().union(*chunk_sets))

    wait_until(has_all_copies, 120, "each chunk has 7 copies")
    # A volunteer's network file is a copy, which `publish` does not change.
    original_file = shutil.copy(network.network_file, directory / "original.json")
    for index in ABSENT_INDEXES:
        node = network.nodes[index]
        node.stop()
        node.command[node.command.index("--network") + 1] = str(original_file)
    for depth in (1,) if IS_CONTROL else (1, 2):
        publish_section_depth(network, depth)

    for index in ABSENT_INDEXES:
        network.nodes[index].start()
    statuses = wait_for_rejoin(network)

    network.stop_nodes(OTHER_INDEXES)
    for index in OTHER_INDEXES:
        shutil.rmtree(network.get_data_directory(index) / "chunks")
        (network.get_data_directory(index) / "chunks").mkdir()
        network.nodes[index].start()
    time.sleep(20)
    outcome = Client(directory / "reader").try_command(
        "get", link, directory / "copy", "--network", network.network_file
    )
    assert_no_bug(
        statuses or outcome.exit_status != 0,
        f"the state, peer_count and state_reason of the nodes that have not rejoined within "
        f"{TIMEOUT_S} s: {statuses}; `get` from the returned nodes exits with "
        f"{outcome.exit_status} {outcome.output.get('error', '')}",
    )
