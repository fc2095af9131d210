"""Archives the files of a small network, which every later version must open.

Run it once for a release that changes a format, and keep the earlier archives:

    PYTHONPATH=tools python3 tools/create_format_fixture.py tests/fixtures/VERSION.tar.xz

With --postgresql the accounts are on PostgreSQL, and are archived as its dump. That archive has no
full chunk, which keeps it small. The keys belong to a test network that exists nowhere else.
"""

import argparse
import json
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness.archived_network import write_archive
from harness.devnet import Client, fetch_node_page, list_stored_addresses, run_devnet
from harness.footage import MIB, describe_tree, write_card, write_clips
from harness.format_samples import fill_newer_formats, write_segment_tables
from harness.formats import (
    LEDGER_DUMP_NAME,
    PREPAID_CONTENT,
    abandon_address,
    execute_sql,
    write_state_file,
)
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.postgresql import dump_database, run_postgresql
from harness.programs import Json, run_program, wait_until

NODE_COUNT = 3
BALANCE = 1_000_000
PRICE = 100
EPOCH_S = 5
STATE_FILE_NAMES = ("routing", "replication", "network")
CATALOG_QUERIES = ("ls", "ls --forgotten", "ls --replaced", "find *.mov")
# Between the sizes of the card's manifest chunk and of its pack.
MIN_PACK_SIZE = 12_000
TIMEOUT_S = 60


def write_source(root: Path, has_clip: bool) -> Path:
    write_card(root, file_count=20, max_frame_size=4000)
    (root / "dangling").unlink()
    if has_clip:
        # 17 equal pieces are one chunk, and need an index block.
        (root / "clip.mov").write_bytes(bytes(17 * MIB) + b"tail")
    return root


def save_card(client: Client, source: Path) -> Json:
    """Saves `source` with its tails in variant 1. A second network shows their first address."""
    with (
        tempfile.TemporaryDirectory() as directory,
        run_devnet(Path(directory, "devnet"), NODE_COUNT) as devnet,
    ):
        twin = Client(Path(directory, "twin"))
        secret = client.home / "secret.key"
        twin.run_command("init", "--network", devnet.network_file, "--recovery-key", secret)
        devnet.run_ledger_command("deposit", twin.get_account(), BALANCE, "--reference", "twin")
        first_link = twin.run_command("put", source)["link"]
        query = "SELECT address FROM saved_chunks WHERE size BETWEEN ? AND ?"
        for (address,) in execute_sql(twin.home / "state.sqlite", query, MIN_PACK_SIZE, MIB - 1):
            abandon_address(client.home, address)
    link = client.run_command("put", source, "--verify")["link"]
    assert link != first_link
    return {
        "link": link,
        "name": source.name,
        "tree": describe_tree(source),
        "shared_link": client.run_command("share", f"{link}/MISC")["link"],
    }


def fill_catalog(client: Client, directory: Path) -> None:
    """Adds a project, a replaced link, a forgotten and an unfinished upload, and a rotation."""
    for name in "AB":
        client.run_command("put", write_clips(directory / name, "clip.mov"), "--into", "Film/Day")
    client.run_command("put", "-", "--name", "test", stdin=b"forgotten")
    client.run_command("forget", "test")
    client.run_command("key", "rotate")
    client.run_command("rename", "Film", "Project")
    outcome = client.try_command("put", "-", "--max-total", PRICE, stdin=b"unfinished")
    assert outcome.get_error_code() == "spending_limit"


def fill_ledger(network: LedgerNetwork, client: Client) -> Json:
    """Adds a row of each kind that uploads do not, and returns the payout."""
    operator = Client(network.directory / "operator0")
    wait_until(operator.get_balance, TIMEOUT_S, "an epoch credits earnings")
    network.run_command("label", operator.get_account(), "Operator")
    payout = network.run_command("payout", "--reference", "first")
    account = network.create_client("frozen", BALANCE).get_account()
    network.run_command("reverse", "--reference", "frozen")
    network.run_command("transfer", client.get_account(), account, 1, "--reference", "gift")
    network.run_command("set-payout-account", network.node_ids[0], account)
    network.run_command("freeze", account)
    network.run_command("revoke-invitation", network.run_command("invite")["tokens"][0])
    # A node that is registered but never started, so that no other node's data depends on it.
    token = network.run_command("invite", "--positions", 32)["tokens"][0]
    with tempfile.TemporaryDirectory() as directory:
        node = run_program(
            *("larkspur-node", "init", "--config", f"{directory}/node.toml", "--capacity", "1G"),
            *("--data-dir", f"{directory}/data", "--network", network.network_file),
            *("--invite", token, "--payout-account", account, "--listen", "127.0.0.1:0"),
        )
    network.run_command("revoke-node", node["node_id"])
    return payout


def prepay_upload(client: Client, source: Path) -> None:
    """Interrupts an upload once a chunk is paid."""

    def is_paid() -> bool:
        uploads = client.run_command("ls")["entries"]
        return any(entry["name"] == source.name and entry["cost"] > 0 for entry in uploads)

    source.write_bytes(PREPAID_CONTENT)
    with client.start_command("put", source, "--bwlimit", "64K") as upload:
        wait_until(is_paid, TIMEOUT_S, "a chunk is paid")
        upload.terminate()


def save_history(network: LedgerNetwork, node_index: int) -> Json:
    """Writes what the node itself saves only after an hour, and returns the first sample."""
    samples: list[Json] = fetch_node_page(network.get_status_url(node_index), "/history")["samples"]
    path = network.get_data_directory(node_index) / "state/history"
    write_state_file(path, json.dumps({"samples": samples}).encode())
    return samples[0]


def has_all_copies(network: LedgerNetwork) -> bool:
    stores = [list_stored_addresses(network.get_status_url(index)) for index in range(NODE_COUNT)]
    return stores.count(stores[0]) == NODE_COUNT


def fill_network(network: LedgerNetwork, source: Path) -> Json:
    """Saves `source`, stops all processes, and returns what a later version must report."""
    network.add_nodes(NODE_COUNT, "--monthly-traffic-limit", "100T")
    network.run_command("publish", "--param", "price_ceiling=2000")
    client = network.create_client("client", BALANCE)
    expected = save_card(client, source)
    fill_catalog(client, source.parent)
    payout = fill_ledger(network, client)
    # The rest is only in the log, from which a restore must take it.
    network.run_command("backup", network.directory / "backup")
    expected |= fill_newer_formats(network, source.parent)
    prepay_upload(client, source.with_name("prepaid.bin"))
    wait_until(lambda: has_all_copies(network), TIMEOUT_S, "each node has each chunk")
    client.run_command("get", "Project", source.with_name("Project"))
    expected |= {
        "payout": payout,
        "invitations": network.run_command("invitations"),
        "uploads": client.run_command("ls")["entries"],
        "catalog": {query: client.run_command(*query.split()) for query in CATALOG_QUERIES},
        "project_tree": describe_tree(source.with_name("Project") / "Day/B"),
        "addresses": list_stored_addresses(network.get_status_url(0)),
        "history_sample": save_history(network, 0),
        "node_ids": network.node_ids,
        "wallet": client.run_command("wallet", "balance"),
        "history": client.run_command("wallet", "history")["entries"],
        "receipts": client.run_command("receipts", expected["link"])["chunks"],
    }
    state_files = [network.get_data_directory(0) / "state/certificate"] + [
        network.get_data_directory(index) / "state" / name
        for index in range(NODE_COUNT)
        for name in STATE_FILE_NAMES
    ]
    wait_until(lambda: all(map(Path.exists, state_files)), TIMEOUT_S, "the nodes save their state")
    for process in (*network.ledgers, *network.nodes):
        process.stop()
    write_segment_tables(network.get_data_directory(1) / "chunks")
    return expected


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the .tar.xz file to create")
    parser.add_argument("--postgresql", action="store_true", help="instead of SQLite")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name, "network")
        directory.mkdir()
        with ExitStack() as stack:
            url = stack.enter_context(run_postgresql()) if arguments.postgresql else ""
            network = stack.enter_context(
                create_ledger_network(
                    directory,
                    group_size=NODE_COUNT,
                    epoch_s=EPOCH_S,
                    currency="EUR",
                    currency_units=100,
                )
            )
            network.replica_node_count = NODE_COUNT
            network.start_ledgers("--database", url)
            source = write_source(Path(temporary_name, "card"), has_clip=not url)
            expected = fill_network(network, source)
            if url:
                dump_database(url, directory / LEDGER_DUMP_NAME)
        (directory / "expected.json").write_text(json.dumps(expected, default=str, indent=2))
        write_archive(directory, arguments.archive)


if __name__ == "__main__":
    main()
