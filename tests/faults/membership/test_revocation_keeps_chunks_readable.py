"""P1: `revoke-node` leaves the chunks of running nodes readable, or refuses.

One volunteer's seven large nodes are revoked in a loop. The other nodes' download limit stands for
large stores. In the control, only two are revoked.
"""

import time

import pytest

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

SMALL_INDEXES, LARGE_INDEXES = range(5), range(5, 12)


def restart_small_nodes(network, arguments):
    for index in SMALL_INDEXES:
        node = network.nodes[index]
        node.stop()
        command, node.command = node.command, node.command + arguments
        node.start()
        node.command = command


@pytest.mark.slow
def test_revocation_keeps_chunks_readable(stack, directory):
    network = start_network(stack, directory, 0)
    network.add_nodes(len(SMALL_INDEXES), "--positions", 1)
    network.add_nodes(len(LARGE_INDEXES), "--positions", 64)
    network.wait_for_nodes()
    client = network.create_client("client", BALANCE)
    link = client.run_command("put", write_random_file(directory / "clip", 60 * MIB), "--verify")[
        "link"
    ]
    addresses = {chunk["address"] for chunk in client.run_command("receipts", link)["chunks"]}
    restart_small_nodes(network, ["--download-limit", "64K"])
    network.wait_for_nodes()
    revoked = [
        index
        for index in (LARGE_INDEXES[:2] if IS_CONTROL else LARGE_INDEXES)
        if network.try_command("revoke-node", network.node_ids[index]).exit_status == 0
    ]
    others = sorted(set(range(len(network.nodes))) - set(revoked))
    wait_until(
        lambda: all(
            network.fetch_node_status(index)["peer_count"] < len(others) for index in others
        ),
        400,
        "all other nodes know the revocations",
    )

    def try_download(name):
        missing_count = len(addresses.difference(*map(network.list_chunks, others)))
        options = ("--network", network.network_file, "--retry-for", "20s")
        outcome = Client(directory / f"{name}-home").try_command(
            "get", link, directory / name, *options
        )
        summary = f"{missing_count} of {len(addresses)} chunks only on revoked nodes"
        return outcome.exit_status != 0, f"{summary}, get: {describe_outcome(outcome)}"

    time.sleep(30)
    has_failed, first_summary = try_download("first")
    restart_small_nodes(network, [])
    time.sleep(120)
    assert_no_bug(
        has_failed,
        f"{len(revoked)} revoked: {first_summary}; without the limit: {try_download('second')[1]}",
    )
