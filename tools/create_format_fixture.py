"""Archives the files of a small network, which every later version must open.

Run it once for a release that changes a format, and keep the earlier archives:

    PYTHONPATH=tools python3 tools/create_format_fixture.py tests/fixtures/VERSION.tar.xz

The keys in the archive belong to a test network that exists nowhere else.
"""

import argparse
import json
import tarfile
import tempfile
from pathlib import Path

from harness.footage import MIB, describe_tree, write_card
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.programs import Json, wait_until

NODE_COUNT = 3
BALANCE = 1_000_000
STATE_FILE_NAMES = ("routing", "replication")
TIMEOUT_S = 60


def write_source(root: Path) -> Path:
    write_card(root, file_count=20, max_frame_size=4000)
    # 17 equal pieces are one chunk, and need an index block.
    (root / "clip.mov").write_bytes(bytes(17 * MIB) + b"tail")
    return root


def fill_network(network: LedgerNetwork, source: Path) -> Json:
    """Saves `source`, stops all processes, and returns what a later version must report."""
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    client = network.create_client("client", BALANCE)
    link = client.run_command("put", source, "--verify")["link"]
    expected = {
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
    for process in (*network.nodes, *network.ledgers):
        process.stop()
    return expected


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the .tar.xz file to create")
    archive_path = parser.parse_args().archive
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name, "network")
        directory.mkdir()
        with create_ledger_network(directory, group_size=NODE_COUNT) as network:
            expected = fill_network(network, write_source(Path(temporary_name, "card")))
        (directory / "expected.json").write_text(json.dumps(expected, default=str, indent=2))
        with tarfile.open(archive_path, "x:xz") as archive:
            for path in sorted(directory.iterdir()):
                if path.suffix != ".log":
                    archive.add(path, path.name)


if __name__ == "__main__":
    main()
