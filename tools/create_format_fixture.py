"""Archives the files of a small network, which every later version must open.

Run it once for a release that changes a format, and keep the earlier archives:

    PYTHONPATH=tools python3 tools/create_format_fixture.py tests/fixtures/VERSION.tar.xz

With --postgresql the books are on PostgreSQL, and are archived as its dump. The keys in the
archive belong to a test network that exists nowhere else.
"""

import argparse
import json
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness.devnet import Client, fetch_node_page, list_stored_addresses
from harness.footage import MIB, describe_tree, write_card
from harness.formats import (
    BOOKS_DUMP_NAME,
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
STATE_FILE_NAMES = ("routing", "replication")
TIMEOUT_S = 60


def write_source(root: Path) -> Path:
    write_card(root, file_count=20, max_frame_size=4000)
    # 17 equal pieces are one chunk, and need an index block.
    (root / "clip.mov").write_bytes(bytes(17 * MIB) + b"tail")
    return root


def save_uploads(client: Client, source: Path) -> str:
    """Returns the link of `source` with its tails in a variant. Leaves an unfinished upload."""
    first_link = client.run_command("put", source)["link"]
    query = "SELECT address FROM saved_chunks WHERE size < ? ORDER BY size DESC"
    pack_address = execute_sql(client.home / "state.sqlite", query, MIB)[0][0]
    abandon_address(client.home, pack_address)
    link: str = client.run_command("put", source, "--verify")["link"]
    assert link != first_link
    outcome = client.try_command("put", "-", "--max-total", PRICE, stdin=b"unfinished")
    assert outcome.get_error_code() == "spending_limit"
    return link


def fill_books(network: LedgerNetwork) -> Json:
    """Adds a row of each kind that uploads do not, and returns the payout."""
    operator = Client(network.directory / "operator0")
    wait_until(operator.get_balance, TIMEOUT_S, "an epoch credits earnings")
    payout = network.run_command("payout", "--reference", "first")
    account = network.create_client("frozen", BALANCE).get_account()
    network.run_command("reverse", "--reference", "frozen")
    network.run_command("freeze", account)
    network.run_command("revoke-invitation", network.run_command("invite")["tokens"][0])
    # A node that is registered but never started, so that no other node's data depends on it.
    with tempfile.TemporaryDirectory() as directory:
        node = run_program(
            *("larkspur-node", "init", "--config", f"{directory}/node.toml", "--capacity", "1G"),
            *("--data-dir", f"{directory}/data", "--network", network.network_file),
            *("--invite", network.run_command("invite")["tokens"][0], "--payout-account", account),
            *("--listen", "127.0.0.1:0"),
        )
    network.run_command("revoke-node", node["node_id"])
    return payout


def prepay_upload(client: Client, source: Path) -> None:
    """Interrupts an upload once its one piece and its manifest are paid."""

    def is_paid() -> bool:
        uploads = client.run_command("ls")["entries"]
        return any(entry["name"] == source.name and entry["cost"] == 2 * PRICE for entry in uploads)

    source.write_bytes(PREPAID_CONTENT)
    with client.start_command("put", source, "--bwlimit", "64K") as upload:
        wait_until(is_paid, TIMEOUT_S, "both chunks are paid")
        upload.terminate()


def save_history(network: LedgerNetwork, node_index: int) -> Json:
    """Writes what the node itself saves only after an hour, and returns the first sample."""
    samples: list[Json] = fetch_node_page(network.get_status_url(node_index), "/history")["samples"]
    path = network.get_data_directory(node_index) / "state/history"
    write_state_file(path, json.dumps({"samples": samples}).encode())
    return samples[0]


def fill_network(network: LedgerNetwork, source: Path) -> Json:
    """Saves `source`, stops all processes, and returns what a later version must report."""
    network.add_nodes(NODE_COUNT)
    client = network.create_client("client", BALANCE)
    link = save_uploads(client, source)
    payout = fill_books(network)
    prepay_upload(client, source.with_name("prepaid.bin"))
    expected = {
        "payout": payout,
        "invitations": network.run_command("invitations"),
        "uploads": client.run_command("ls")["entries"],
        "addresses": list_stored_addresses(network.get_status_url(0)),
        "history_sample": save_history(network, 0),
        "link": link,
        "name": source.name,
        "tree": describe_tree(source),
        "node_ids": network.node_ids,
        "wallet": client.run_command("wallet", "balance"),
        "history": client.run_command("wallet", "history")["entries"],
        "receipts": client.run_command("receipts", link)["chunks"],
    }
    state_files = [
        network.get_data_directory(index) / "state" / name
        for index in range(NODE_COUNT)
        for name in STATE_FILE_NAMES
    ]
    wait_until(lambda: all(map(Path.exists, state_files)), TIMEOUT_S, "the nodes save their state")
    network.run_command("backup", network.directory / "backup")
    for process in (*network.nodes, *network.ledgers):
        process.stop()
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
                create_ledger_network(directory, group_size=NODE_COUNT, epoch_s=EPOCH_S)
            )
            network.start_ledgers("--database", url)
            expected = fill_network(network, write_source(Path(temporary_name, "card")))
            if url:
                dump_database(url, directory / BOOKS_DUMP_NAME)
        (directory / "expected.json").write_text(json.dumps(expected, default=str, indent=2))
        with tarfile.open(arguments.archive, "x:xz") as archive:
            for path in sorted(directory.iterdir()):
                if path.suffix != ".log":
                    archive.add(path, path.name)


if __name__ == "__main__":
    main()
