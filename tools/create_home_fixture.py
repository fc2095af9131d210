"""Archives a small network whose client has a queue and a damaged card.

Run it for a change of state.sqlite or queue.sqlite, and keep the earlier archives:

    PYTHONPATH=tools python3 tools/create_home_fixture.py tests/fixtures/homes/VERSIONS.tar.xz

The keys belong to a test network that exists nowhere else.
"""

import argparse
import json
import tempfile
from pathlib import Path

from harness.archived_network import NODE_COUNT, write_archive
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.programs import Json
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state

CLIP_SIZE = 6000


def fill_home(network: LedgerNetwork, directory: Path) -> Json:
    """Saves the cards A, B and C, of which A is then found damaged, and returns the reports."""
    client = network.create_client("client", 1_000_000)
    cards = [
        write_random_file(directory / name / "clip.mov", CLIP_SIZE + index, index).parent
        for index, name in enumerate("ABCDE")
    ]
    client.run_command("queue", "pause", add_job(client, cards[3], "--verify"))
    with run_client_daemon(client):
        for card in cards[:3]:
            options = ["--update"] if card.name == "C" else []
            job_id = add_job(client, card, "--into", "Film", "--verify", *options)
            wait_for_state(client, job_id, "saved")
        client.run_command("watch", "add", cards[4], "--into", "Watched", "--settle", "0s")
        wait_for_state(client, str(int(job_id) + 1), "saved")
    # The first card's data and its parity have this size.
    query = "SELECT address FROM saved_chunks WHERE size = ?"
    rows = execute_sql(client.home / "state.sqlite", query, CLIP_SIZE)
    corrupt_all_copies(network.directory, [address for (address,) in rows])
    assert client.try_command("verify", "Film").output["result"] == "damaged"
    client.run_command("mv", "Film/A", "Film/Day01/A")
    assert client.try_command("queue", "check", "2").output["last_check"]["result"] == "damaged"
    watches = client.run_command("watch", "list")["watches"]
    return {"jobs": list_jobs(client), "watches": watches}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the .tar.xz file to create")
    archive_path = parser.parse_args().archive
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name, "network")
        directory.mkdir()
        with create_ledger_network(directory, group_size=NODE_COUNT) as network:
            network.replica_node_count = NODE_COUNT
            network.start_ledgers()
            network.add_nodes(NODE_COUNT)
            expected = fill_home(network, Path(temporary_name))
            for process in (*network.ledgers, *network.nodes):
                process.stop()
        (directory / "expected.json").write_text(json.dumps(expected, indent=2))
        write_archive(directory, archive_path)


if __name__ == "__main__":
    main()
