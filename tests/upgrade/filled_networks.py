"""Upgrades a network that each release has filled, on each database, as the upgrade guide says.

VARIABLES names the environment variable that has the directory of each release's programs.
"""

import os
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, stop_for_upgrade
from harness.devnet import Client
from harness.fault_network import BALANCE, FaultNetwork
from harness.footage import MIB, describe_tree, write_card, write_clips
from harness.postgresql import run_postgresql
from harness.programs import Json, build_command, run_json_command

VARIABLES = {
    "0.1.0": "RELEASED_BIN",
    "0.2.0": "PREVIOUS_BIN",
    "0.3.0": "RELEASE_0_3_BIN",
    "0.4.0": "RELEASE_0_4_BIN",
}
NODE_COUNT = 10
REPLICA_COUNT = 3


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as exit_stack:
        yield exit_stack


def describe_content(root: Path) -> object:
    """Omits the times of directories, since those of a project have none."""
    return {
        path: entry[:1] if entry[0] == "directory" else entry
        for path, entry in describe_tree(root).items()
    }


class Filmmaker:
    """A home, and the tree to which each of its links must lead."""

    def __init__(self, network: FaultNetwork, name: str) -> None:
        self.client = network.create_client(name, BALANCE)
        self.directory = network.directory / f"{name}-files"
        self.trees: dict[str, object] = {}
        self._read_count = 0

    def save_tree(self, source: Path, *options: object) -> None:
        link = self.client.run_command("put", source, "--verify", *options)["link"]
        tree = self.fetch_tree(self.client, link) if options else describe_content(source)
        self.trees[link] = tree

    def save_clips(self, name: str, *options: object) -> None:
        self.save_tree(write_clips(self.directory / name, "clip.mov", size=3 * MIB + 1), *options)

    def fetch_tree(self, client: Client, link: str) -> object:
        self._read_count += 1
        copy = self.directory / f"copy{self._read_count}"
        client.run_command("get", link, copy)
        return describe_content(copy)

    def check_links(self, client: Client) -> None:
        assert {link: self.fetch_tree(client, link) for link in self.trees} == self.trees


def describe_account(client: Client) -> Json:
    """Returns the members that all releases print."""
    uploads = client.run_command("ls")["entries"]
    history = client.run_command("wallet", "history")["entries"]
    return {
        "balance": client.get_balance(),
        "uploads": sorted((item["name"], item["link"], item["cost"]) for item in uploads),
        "history": [(item["kind"], item["amount"], item["reference"]) for item in history],
    }


def fill_network(network: FaultNetwork, release: str) -> list[Filmmaker]:
    first, second = Filmmaker(network, "first"), Filmmaker(network, "second")
    first.save_tree(write_card(first.directory / "card", file_count=50, max_frame_size=400_000))
    second.save_clips("clips")
    network.run_command("deposit", second.client.get_account(), 5000, "--reference", "wrong")
    network.run_command("reverse", "--reference", "wrong")
    if release != "0.1.0":
        for name in "AB":
            first.save_clips(name, "--into", "Film/Day")
        first.client.run_command("rename", "Film", "Project")
        second.save_clips("forgotten")
        second.client.run_command("forget", "forgotten")
        kit_options = () if release == "0.2.0" else ("--kit-copy", second.client.kit_copy_path)
        rotation = build_command("larkspur", "--home", second.client.home, "key", "rotate")
        run_json_command([*rotation, *map(str, kit_options)]).require_success()
        second.save_clips("after-rotation")
        accounts = first.client.get_account(), second.client.get_account()
        network.run_command("transfer", *accounts, 700, "--reference", "gift")
    return [first, second]


def upgrade_nodes(network: FaultNetwork, indexes: range) -> None:
    for index in indexes:
        node = network.nodes[index]
        node.stop()
        node.command[0] = str(CURRENT_PROGRAM_DIRECTORY / "larkspur-node")
        node.start()
        network.wait_for_nodes()


def downgrade_node(network: FaultNetwork, index: int) -> None:
    """Selects the programs that have filled the network. The node must keep its chunks."""
    addresses, node = network.list_chunks(index), network.nodes[index]
    node.stop()
    for path in network.get_data_directory(index).glob("chunks/index.sqlite*"):
        path.unlink()
    node.command[0] = build_command("larkspur-node")[0]
    node.start()
    network.wait_for_nodes()
    assert network.list_chunks(index) >= addresses
    assert network.fetch_node_status(index)["repair_fetched_chunk_count"] < len(addresses) / 2


def upgrade_ledger(network: FaultNetwork) -> None:
    """Names no replicas, so that the ledger takes its bootstrap nodes."""
    network.stop_ledgers()
    ledger = network.ledgers[0]
    ledger.command[0] = str(CURRENT_PROGRAM_DIRECTORY / "larkspur-ledger")
    ledger.start()


def upgrade_all_at_once(network: FaultNetwork) -> None:
    stop_for_upgrade(network)
    upgrade_ledger(network)
    # The guide publishes `section_depth` here, which so few nodes cannot have.
    network.run_command("publish", "--param", "price_ceiling=2000")
    network.start_nodes()


def upgrade_in_steps(network: FaultNetwork, filmmakers: list[Filmmaker]) -> None:
    """After each step, a client of the old release saves and fetches, and is charged once."""

    def check_old_client(name: str) -> None:
        client = filmmakers[0].client
        balance = client.get_balance()
        filmmakers[0].save_clips(name)
        (upload,) = [item for item in client.run_command("ls")["entries"] if item["name"] == name]
        assert client.get_balance() == balance - upload["cost"] < balance

    upgrade_nodes(network, range(REPLICA_COUNT))
    check_old_client("new-replicas")
    expected_accounts = [describe_account(filmmaker.client) for filmmaker in filmmakers]
    upgrade_ledger(network)
    assert [describe_account(filmmaker.client) for filmmaker in filmmakers] == expected_accounts
    check_old_client("new-ledger")
    upgrade_nodes(network, range(REPLICA_COUNT, NODE_COUNT))
    check_old_client("new-nodes")
    downgrade_node(network, NODE_COUNT - 1)


@pytest.mark.parametrize("database", ["sqlite", "postgresql"])
@pytest.mark.parametrize("release", VARIABLES)
def test_upgrade_keeps_links_balances_and_catalogs(
    release: str, database: str, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", Path(os.environ[VARIABLES[release]]))
    url = stack.enter_context(run_postgresql()) if database == "postgresql" else ""
    network = FaultNetwork(tmp_path, stack)
    if release == "0.4.0":
        network.replica_node_count = REPLICA_COUNT
    network.start_ledgers(*(("--database", url) if url else ()))
    network.add_nodes(NODE_COUNT, "--positions", 16)
    network.wait_for_nodes()
    filmmakers = fill_network(network, release)
    network.create_backup()

    if release != "0.1.0":
        upgrade_in_steps(network, filmmakers)
    expected_accounts = [describe_account(filmmaker.client) for filmmaker in filmmakers]
    if release == "0.1.0":
        upgrade_all_at_once(network)
    monkeypatch.undo()

    for filmmaker, expected in zip(filmmakers, expected_accounts, strict=True):
        home = filmmaker.client.home
        recovered, outcome = network.recover_client(
            f"{home.name}-recovered", home / "recovery-kit.txt"
        )
        outcome.require_success()
        for client in (filmmaker.client, recovered):
            assert describe_account(client) == expected
            filmmaker.check_links(client)
        filmmaker.save_clips("new-client")
    network.wait_for_replicas()
    assert len(network.list_replica_states()) == REPLICA_COUNT
    assert not network.run_command("status")["is_restore_pending"]
    network.run_command("payout", "--reference", "first")
    assert network.run_command("check")["is_balanced"]
