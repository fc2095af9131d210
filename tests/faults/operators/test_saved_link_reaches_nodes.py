"""Regression: links that `ls` lists as saved, and that `verify --all` passes, are lost with a
ledger restore and the home, because no later command stores their catalog records on the nodes.

"old" is saved by 0.1.0 between the upgrade's backup and the stop. The `put` of "interrupted" gets
SIGINT just after its catalog entry. In the control both `put` commands are repeated.
"""

import shutil
import signal
import sqlite3
import time
from contextlib import closing
from pathlib import Path

import pytest

from harness.administration import restore_in_place, select_released_programs, stop_for_upgrade
from harness.devnet import Client
from harness.fault_network import wait_for_active_nodes
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import LedgerNetwork, create_ledger_network


def interrupt_upload(network: LedgerNetwork, client: Client, path: Path) -> None:
    url = f"file:{network.ledger_directory / 'ledger.sqlite'}?mode=ro"
    query = "SELECT COUNT(*) FROM catalog_records"
    with closing(sqlite3.connect(url, uri=True)) as database:
        record_count = database.execute(query).fetchall()
        with client.start_command("put", path) as process:
            while database.execute(query).fetchall() == record_count and process.poll() is None:
                time.sleep(0.002)
            process.send_signal(signal.SIGINT)
            print("interrupted put:", process.communicate()[0].decode()[:200])


def list_saved_names(client: Client) -> set[str]:
    entries = client.run_command("ls")["entries"]
    print("ls:", [(entry["name"], entry["state"]) for entry in entries])
    return {entry["name"] for entry in entries if entry["state"] == "saved"}


@pytest.mark.slow
def test_saved_link_reaches_nodes(directory):
    paths = [write_random_file(directory / name, 1000) for name in ("old", "interrupted")]
    select_released_programs()
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(7)
        client = network.create_client("client", 10**9)
        network.run_command("backup", directory / "backup")
        client.run_command("put", paths[0], "--verify")
        stop_for_upgrade(network)
        network.start_ledgers()
        for node in network.nodes:
            node.start()
        wait_for_active_nodes(network)
        interrupt_upload(network, client, paths[1])
        for path in paths if IS_CONTROL else []:
            client.run_command("put", path)
        client.run_command("put", write_random_file(directory / "later", 1000))
        client.run_command("verify", "--all")
        expected = list_saved_names(client)

        kit = shutil.copy(client.home / "recovery-kit.txt", directory)
        shutil.rmtree(client.home)
        restore_in_place(network, directory / "backup")
        network.run_command("reconcile", "--no-payouts")
        client.run_command("init", "--recovery-key", kit)
        lost = expected - list_saved_names(client)
        assert_no_bug(lost, f"saved: {sorted(expected)}; lost: {sorted(lost)}")
