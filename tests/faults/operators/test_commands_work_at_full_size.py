"""Every operator's command works on a ledger that knows 30,000 nodes and 3,000 accounts.

Seven nodes run. The others are off, and the ledger registers them from peers.cache.
"""

import contextlib
import os
import shutil
import sqlite3

import pytest

from harness.absent_nodes import append_cached_records
from harness.bank_statements import format_ofx, format_ofx_transaction
from harness.fault_network import FaultNetwork
from harness.footage import write_random_file
from harness.postgresql import query_database, run_postgresql
from harness.programs import build_command, run_json_command, wait_until
from harness.rpc import format_account

NODE_COUNT = 30_000
ACCOUNT_COUNT = 3_000
RUNNING_NODE_COUNT = 7
PRICE = 10**8
CLIP_SIZE = 2 << 20
WAIVER = "--ignore-absent-nodes"
TIMEOUT_ARGUMENTS = ("--timeout", "300s")


def add_epoch_weights(network, database_url):
    """Gives each node a weight in the current epoch, as passed audits would."""
    statement = (
        "INSERT INTO epoch_weights SELECT (SELECT MAX(number) FROM epochs), node_id, "
        f"{PRICE} FROM nodes WHERE last_seen_unix_time_s = 0 ON CONFLICT DO NOTHING"
    )
    if database_url:
        query_database(database_url, statement)
    else:
        path = network.ledger_directory / "ledger.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as connection:
            connection.executescript(statement)


def run_account_commands(run_command, directory, accounts):
    rows = [row for row in run_command("accounts")["accounts"] if row["account"] in set(accounts)]
    assert len(rows) == ACCOUNT_COUNT
    assert run_command("deposit", accounts[0], 50, "--reference", "cash", WAIVER)["is_new"]
    transactions = (
        format_ofx_transaction("CREDIT", "1.00", f"bank-{index}", row["payment_code"])
        for index, row in enumerate(rows)
    )
    (statement := directory / "statement.ofx").write_text(format_ofx(*transactions))
    deposits = run_command("status")["deposits"]
    for _ in range(2):
        run_command("deposit", "--statement", statement)
    assert run_command("status")["deposits"] == deposits + ACCOUNT_COUNT * 100
    assert run_command("reverse", "--reference", "cash")["is_new"]
    assert run_command("transfer", *accounts[:2], 50, "--reference", "gift")["is_new"]
    run_command("label", accounts[0], "Harbour Films")
    run_command("freeze", accounts[0])
    run_command("unfreeze", accounts[0])


def run_node_commands(run_command, network, accounts):
    nodes = run_command("nodes")["nodes"]
    assert len(nodes) == NODE_COUNT + RUNNING_NODE_COUNT
    node_id = next(row["node_id"] for row in nodes if row["node_id"] not in network.node_ids)
    run_command("set-payout-account", node_id, accounts[1])
    run_command("revoke-node", node_id)
    tokens = run_command("invite", "--count", 1000)["tokens"]
    run_command("revoke-invitation", tokens[0])
    assert len(run_command("invitations")["invitations"]) > len(tokens)
    run_command("admin", "add", "monitor", "--role=monitor", "--output", network.directory / "key")
    run_command("admin", "list")
    run_command("admin", "remove", "monitor")
    run_command("replica", "add", network.get_node_endpoint(0))
    run_command("replica", "remove", network.get_node_endpoint(0))
    assert run_command("at-risk")["missing_count"] == 0
    run_command("audit-log")


@pytest.mark.slow
@pytest.mark.parametrize("database", ["sqlite", "postgresql"])
def test_commands_work_at_full_size(stack, directory, database):
    url = stack.enter_context(run_postgresql()) if database == "postgresql" else None
    network = FaultNetwork(
        directory,
        stack,
        currency="EUR",
        currency_units=100,
        price_floor=PRICE,
        price_ceiling=2 * PRICE,
    )

    def run_command(*arguments):
        return network.run_command(*arguments, *TIMEOUT_ARGUMENTS)

    def list_balances():
        return {row["account"]: row["balance"] for row in run_command("accounts")["accounts"]}

    network.start_ledgers(*(("--database", url) if url else ()))
    network.add_nodes(RUNNING_NODE_COUNT, "--positions", 16)
    payer = network.create_client("payer", 1000 * PRICE)
    payer.run_command("put", write_random_file(directory / "clip", CLIP_SIZE))
    cache_file = network.ledger_directory / "peers.cache"
    wait_until(lambda: run_command("status") and cache_file.exists(), 60, "a census ends")
    network.stop_ledgers()
    payout_keys = [os.urandom(32) for _ in range(ACCOUNT_COUNT)]
    accounts = list(map(format_account, payout_keys))
    append_cached_records(network, NODE_COUNT, payout_keys)
    network.ledgers[0].start()
    wait_until(
        lambda: run_command("status")["registered_node_count"] == NODE_COUNT + RUNNING_NODE_COUNT,
        300,
        "the ledger has adopted the nodes' certificates",
    )
    backup = directory / "backup"
    run_command("backup", backup)
    assert (backup / "peers.cache").stat().st_size > 200 * NODE_COUNT

    run_account_commands(run_command, directory, accounts)
    network.ledgers[0].stop()
    add_epoch_weights(network, url)
    network.ledgers[0].start()
    run_command("publish", "--param", "epoch_s=5")
    network.ledgers[0].stop()
    network.ledgers[0].start()

    def list_payout_items():
        return run_command("payout", "--dry-run")["items"]

    wait_until(lambda: len(list_payout_items()) >= ACCOUNT_COUNT, 300, "all have earnings", 1)
    run_command("publish", "--param", "epoch_s=86400")
    payout = run_command("payout", "--reference", "january", WAIVER)
    assert len(payout["items"]) >= ACCOUNT_COUNT
    run_node_commands(run_command, network, accounts)
    assert run_command("check")["is_balanced"]
    run_command("backup", "--update", backup)
    command = build_command("larkspur-ledger", "check", "--offline", "--dir", backup)
    assert run_json_command(command).require_success()["is_balanced"]
    expected_balances = list_balances()

    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    if url:
        query_database(url, "CREATE DATABASE restored")
        url = url.replace("/postgres?", "/restored?")
    run_command("restore", backup, *(("--database", url) if url else ()))
    network.ledgers[0].start()
    assert list_balances() == expected_balances

    for replica in network.log_replicas.daemons:
        replica.kill()
    force = ("replica", "force", *map(network.get_node_endpoint, range(3)))
    wait_until(lambda: network.try_command(*force).exit_status == 0, 120, "the set is forced")
    run_command("reconcile", "--last-payout", "january", WAIVER)
    assert not run_command("status")["is_restore_pending"]
    assert run_command("check")["is_balanced"]
    assert list_balances() == expected_balances
