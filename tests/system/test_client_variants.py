"""Uploads to groups that cannot agree on a price."""

import sqlite3
import subprocess
from contextlib import ExitStack, closing

import psutil

from harness.devnet import Client, fetch_node_page, run_devnet
from harness.footage import MIB, describe_tree, write_random_file
from harness.programs import build_command, wait_until


def is_active(node):
    try:
        return fetch_node_page(node["status_url"], "/status")["state"] == "active"
    except OSError:
        return False


def restart_refusing_quotes(node, stack):
    process = psutil.Process(node["pid"])
    arguments = process.cmdline()[1:]
    process.terminate()
    wait_until(lambda: not process.is_running() or not process.cmdline(), 60, "the node exits")
    command = build_command("larkspur-node-dishonest", *arguments, "--behavior", "refused-quotes")
    stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
    wait_until(lambda: is_active(node), 120, "the node is active again")


def count_abandoned_addresses(client):
    with closing(sqlite3.connect(client.home / "state.sqlite")) as database:
        query = "SELECT count(*) FROM account_entries WHERE collection = 1"
        return database.execute(query).fetchone()[0]


def test_recovered_home_repeats_choice_of_variants(tmp_path):
    source = write_random_file(tmp_path / "clip", 60 * MIB)
    with run_devnet(tmp_path / "network", 7, standby_count=0) as network:
        with ExitStack() as stack:
            for node in network.list_nodes()[-3:]:
                restart_refusing_quotes(node, stack)
            upload = network.client.run_command("put", source)
        assert upload["paid_chunk_count"] == upload["chunk_count"] == 61
        assert count_abandoned_addresses(network.client) > 0

        network.run_command("up", "--nodes", 7)
        recovered = Client(tmp_path / "recovered")
        key = network.client.home / "secret.key"
        recovered.run_command("init", "--network", network.network_file, "--recovery-key", key)
        repeated = recovered.run_command("put", source)
        assert (repeated["link"], repeated["paid_amount"]) == (upload["link"], 0)
        recovered.run_command("get", upload["link"], tmp_path / "copy")
    assert describe_tree(tmp_path / "copy") == describe_tree(source)
