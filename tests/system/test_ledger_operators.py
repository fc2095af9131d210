"""Roles, the audit log, the list of nodes, and the alert command, as an administrator uses them."""

import csv
import io
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

from harness.daemon import Daemon
from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file
from harness.programs import build_command, run_json_command, wait_until

HOSTILE_CONTACT = "=cmd(), $(touch pwned) `touch pwned`; 'Zoë' \"Z\" <zoe@example.org>"


@pytest.fixture(scope="module")
def devnet(tmp_path_factory):
    with run_devnet(tmp_path_factory.mktemp("devnet"), 5) as network:
        yield network


def try_command(directory, *arguments):
    return run_json_command(build_command("larkspur-ledger", *arguments, "--dir", directory))


def read_output(devnet, *arguments):
    command = build_command("larkspur-ledger", *arguments, "--dir", devnet.directory / "ledger")
    return subprocess.check_output(command, text=True)


@contextmanager
def serve_with_options(devnet, directory, *options):
    ledger = devnet.run_command("status")["ledger"]
    os.kill(ledger["pid"], signal.SIGTERM)
    wait_until(lambda: not devnet.run_command("status")["ledger"]["pid"], 30, "the ledger stops")
    serve = ("serve", "--dir", ledger["directory"], "--listen", ledger["endpoint"], *options)
    daemon = Daemon(
        build_command("larkspur-ledger", *serve), directory / "ledger.log", cwd=directory
    )
    try:
        yield daemon
    finally:
        daemon.stop()
        devnet.run_command("up")


def test_treasurer_moves_money_until_removed_and_the_log_names_them(devnet, client):
    add = ("admin", "add", "María", "--role", "treasurer")
    key = devnet.run_ledger_command(*add)
    assert devnet.run_ledger_command(*add) == key | {"is_new": False}
    directory = key["directory"]
    assert sorted(path.name for path in Path(directory).iterdir()) == ["admin.key", "network.json"]
    deposit = ("deposit", client.get_account(), 700, "--reference")
    try_command(directory, *deposit, "bank-1").require_success()
    refusal = try_command(directory, "publish", "--param", "price_floor=1").output["error"]
    assert refusal["code"] == "permission_denied"
    assert "needs the role administrator" in refusal["message"]

    devnet.run_ledger_command("admin", "remove", "María")
    assert try_command(directory, *deposit, "bank-2").output["error"]["code"] == "permission_denied"
    assert client.get_balance() == 10**9 + 700
    entries = devnet.run_ledger_command("audit-log", "--name", "María")["entries"]
    assert [(entry["action"], entry["outcome"]) for entry in entries] == [
        ("deposit", "ok"),
        ("publish", "permission_denied"),
    ]
    assert entries[0]["details"]["amount"] == 700
    assert not devnet.run_ledger_command("audit-log", "--since", "2099-01-01")["entries"]
    assert devnet.run_ledger_command(*add)["public_key"] != key["public_key"]


def test_new_key_never_replaces_that_of_the_administrator(devnet):
    directory = devnet.directory / "ledger"
    outcome = try_command(directory, "admin", "add", "x", "--role=monitor", "--output", directory)
    assert outcome.output["error"]["code"] == "invalid_argument"
    devnet.run_ledger_command("invitations")


def test_monitor_reads_the_metrics_and_no_account(devnet, tmp_path):
    devnet.run_ledger_command("admin", "add", "prometheus", "--role=monitor", "--output", tmp_path)
    command = build_command("larkspur-ledger", "status", "--metrics", "--dir", tmp_path)
    version = devnet.run_ledger_command("nodes", "--state=active")["nodes"][0]["version"]
    metrics = subprocess.check_output(command, text=True)
    assert f'larkspur_ledger_version_node_count{{version="{version}"}} 5\n' in metrics
    assert try_command(tmp_path, "accounts").output["error"]["code"] == "permission_denied"
    assert try_command(tmp_path, "at-risk").require_success()["is_complete"]


def test_absent_node_gets_one_alert_with_its_contact_as_data(devnet, node, tmp_path):
    node.settings["contact"] = HOSTILE_CONTACT
    node.start()
    node_id = node.wait_for_state("active")["node_id"]
    wait_until(
        lambda: devnet.run_ledger_command("nodes", "--contact=ZOE@")["nodes"], 60, "a census ends"
    )
    node.kill()
    alert_file = tmp_path / "alerts"
    fields = '"$LARKSPUR_ALERT_EVENT" "$LARKSPUR_ALERT_NODE_ID" "$LARKSPUR_ALERT_CONTACT"'
    options = ("--alert-after=1s", f"--alert-command=printf '%s\\n' {fields} >> alerts")
    with serve_with_options(devnet, tmp_path, *options) as ledger:
        wait_until(
            lambda: devnet.run_ledger_command("status") and alert_file.exists(), 60, "it alerts"
        )
        ledger.stop()
        ledger.start()
        rows = csv.DictReader(io.StringIO(read_output(devnet, "nodes", "--absent-for=1s", "--csv")))
        assert [(row["node_id"], row["contact"]) for row in rows] == [
            (node_id, "'" + HOSTILE_CONTACT)
        ]
        time.sleep(4)
    assert alert_file.read_text().splitlines() == ["absent", node_id, HOSTILE_CONTACT]
    assert not (tmp_path / "pwned").exists()


def test_hung_command_delays_no_payment_and_is_killed_with_its_children(devnet, client, tmp_path):
    def list_running_children():
        processes = [int(path.suffix[1:]) for path in tmp_path.glob("child.*")]
        return [
            pid
            for pid in processes
            if psutil.pid_exists(pid) and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
        ]

    command = "--alert-command=trap '' TERM; sleep 900 & touch child.$!; wait"
    options = ("--alert-older-than=99.0.0", "--alert-timeout=10m", command)
    with serve_with_options(devnet, tmp_path, *options):
        wait_until(lambda: len(list_running_children()) == 4, 60, "the commands hang")
        children = list_running_children()
        source = write_random_file(tmp_path / "clip", 2 * MIB)
        assert client.run_command("put", source, "--retry-for=0")["paid_amount"] > 0
        assert devnet.run_ledger_command("status")["pending_alert_count"] >= 5
        assert list_running_children() == children
    wait_until(lambda: not list_running_children(), 10, "the commands are killed")
