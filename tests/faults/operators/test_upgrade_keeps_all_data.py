"""A network that a release has filled upgrades with all links, balances and catalogs."""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import stop_for_upgrade
from harness.fault_network import BALANCE, start_network
from harness.footage import describe_tree, write_card, write_clips

NODE_COUNT = 10


def describe_account(client):
    entries = client.run_command("ls")["entries"]
    return client.get_balance(), [(item["name"], item["link"], item["cost"]) for item in entries]


@pytest.mark.slow
@pytest.mark.parametrize("variable", ["RELEASED_BIN", "PREVIOUS_BIN"])
def test_upgrade_keeps_all_data(stack, directory, variable):
    programs.PROGRAM_DIRECTORY = Path(os.environ[variable])
    network = start_network(stack, directory, NODE_COUNT)
    clients = [network.create_client(name, BALANCE) for name in ("first", "second")]
    sources = [directory / "card", directory / "clips"]
    write_card(sources[0], file_count=50, max_frame_size=400_000)
    write_clips(sources[1], "A001.mov", "A002.mov")
    links = [
        client.run_command("put", source, "--verify")["link"]
        for client, source in zip(clients, sources, strict=True)
    ]
    expected_accounts = list(map(describe_account, clients))

    network.create_backup()
    stop_for_upgrade(network)
    network.start_ledgers()
    for node in network.nodes:
        node.start()
    network.wait_for_nodes()

    assert list(map(describe_account, clients)) == expected_accounts
    for client, source, link in zip(clients, sources, links, strict=True):
        copy = directory / f"{source.name}-copy"
        client.run_command("get", link, copy)
        assert describe_tree(copy) == describe_tree(source)
    network.run_command("check")
