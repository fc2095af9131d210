"""What a user sees while nodes or the ledger are down."""

import contextlib
import json
import os
import signal
import sqlite3
import subprocess

import pytest

from harness.devnet import run_devnet
from harness.footage import MIB, describe_tree, write_random_file
from harness.node_process import prepare_extra_node
from harness.programs import build_command, wait_until


@pytest.fixture
def network(tmp_path):
    with run_devnet(tmp_path / "network", 5) as devnet:
        yield devnet


def test_outages_have_named_errors(network, tmp_path):
    client = network.client
    source = write_random_file(tmp_path / "clip", MIB)
    link = client.run_command("put", source, "--verify")["link"]

    os.kill(network.list_nodes()[-1]["pid"], signal.SIGKILL)
    outcome = client.try_command("verify", link, "--source", source, "--retry-for", 0)
    assert (outcome.exit_status, outcome.get_error_code()) == (75, "under_replicated")
    assert (outcome.output["safe_to_erase"], outcome.output["under_replicated_count"]) == (False, 4)

    os.kill(network.run_command("status")["ledger"]["pid"], signal.SIGKILL)
    outcome = client.try_command("put", source, "--retry-for", 0)
    assert (outcome.exit_status, outcome.get_error_code()) == (75, "ledger_unavailable")
    outcome = client.try_command("ls", "--retry-for", 0)
    assert (outcome.exit_status, outcome.get_error_code()) == (75, "ledger_unavailable")
    listing = outcome.output
    assert (listing["entries"][0]["link"], listing["is_synchronized"]) == (link, False)
    client.run_command("get", link, tmp_path / "copy")
    assert describe_tree(tmp_path / "copy") == describe_tree(source)

    network.run_command("down")
    outcome = client.try_command("get", link, tmp_path / "other", "--retry-for", 0)
    assert (outcome.exit_status, outcome.get_error_code()) == (75, "network_unreachable")


def test_any_five_of_seven_holders_make_a_source_safe_to_erase(network, tmp_path):
    network.run_command("add", "--nodes", 2)
    source = write_random_file(tmp_path / "clip", 12 * MIB)
    link = network.client.run_command("put", source)["link"]

    def has_all_copies():
        chunks = network.client.try_command("verify", link).output["chunks"]
        return all(len(chunk["holders"]) == 7 for chunk in chunks)

    wait_until(has_all_copies, 60, "the standbys have every chunk")
    os.kill(network.list_nodes()[-1]["pid"], signal.SIGKILL)
    verdict = network.client.run_command("verify", link, "--source", source, "--retry-for", 0)
    assert verdict["safe_to_erase"]


@pytest.mark.parametrize("behavior", ["endless-busy", "receipt-without-storing"])
def test_one_dishonest_member_does_not_deny_the_verdict(network, tmp_path, behavior):
    source = write_random_file(tmp_path / "clip", 12 * MIB)
    with prepare_extra_node(network, tmp_path) as node:
        arguments = (*node.build_command()[1:], "--behavior", behavior)
        with node.log_path.open("wb") as log:
            command = build_command("larkspur-node-dishonest", *arguments)
            node.process = subprocess.Popen(command, stdout=log, stderr=log)
        node_id = node.wait_for_state("active")["node_id"]
        link = network.client.run_command("put", source)["link"]
        verdict = network.client.run_command(
            "verify", link, "--source", source, "--retry-for", "1m"
        )
    assert verdict["safe_to_erase"]
    assert any(node_id in {*chunk["group"]} - {*chunk["holders"]} for chunk in verdict["chunks"])


def test_verify_waits_for_replication_and_says_why(network, tmp_path):
    source = write_random_file(tmp_path / "clip", MIB)
    link = network.client.run_command("put", source, "--verify")["link"]
    os.kill(network.list_nodes()[-1]["pid"], signal.SIGKILL)
    command = network.client.build_command(
        "verify", link, "--source", source, "--retry-for", "2m", "--progress", "json", "--json"
    )
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        delays = (json.loads(line)["delay"] for line in process.stderr)
        assert any(delay and delay["code"] == "under_replicated" for delay in delays)
        network.run_command("up", "--nodes", 5)
        assert json.loads(process.communicate()[0])["safe_to_erase"]


def test_catalog_call_says_that_it_waits_for_a_silent_ledger(network, tmp_path):
    link = network.client.run_command("put", write_random_file(tmp_path / "clip", 100))["link"]
    ledger_pid = network.run_command("status")["ledger"]["pid"]
    command = network.client.build_command("rename", link, "take-1", "--progress", "json", "--json")
    os.kill(ledger_pid, signal.SIGSTOP)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        delay = next(filter(None, (json.loads(line)["delay"] for line in process.stderr)), None)
        os.kill(ledger_pid, signal.SIGCONT)
        process.communicate()
    # A call that has timed out has another message.
    assert delay == {"code": "ledger_unavailable", "message": "the ledger has not answered yet"}
    assert process.returncode == 0


def test_upload_survives_outage_and_says_why_it_waits(network, tmp_path):
    client = network.client
    balance = client.get_balance()
    source = write_random_file(tmp_path / "clip", 16 * MIB)
    command = client.build_command(
        "put", source, "--bwlimit", "3M", "--retry-for", "2m", "--progress", "json", "--json"
    )
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        events = map(json.loads, process.stderr)
        assert any(event["completed"] > 0 for event in events)
        status = network.run_command("status")
        pids = [item["pid"] for item in (*status["nodes"], status["ledger"])]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        assert any(event["delay"] for event in events)
        network.run_command("up", "--nodes", 5)
        result = json.loads(process.communicate()[0])
    assert process.returncode == 0, result
    chunks = client.run_command("receipts", result["link"])["chunks"]
    assert balance - client.get_balance() == sum(chunk["price"] for chunk in chunks)
    client.run_command("get", result["link"], tmp_path / "copy")
    assert describe_tree(tmp_path / "copy") == describe_tree(source)


def test_progress_continues_while_a_file_of_the_home_blocks(network, tmp_path):
    source = write_random_file(tmp_path / "clip", MIB)
    command = network.client.build_command("put", source, "--progress", "json", "--json")
    # Another process's exclusive lock blocks the client's main thread, as a stalled disk does.
    network.client.run_command("ls")
    (path,) = network.client.home.rglob("*.sqlite")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.execute("PRAGMA locking_mode = EXCLUSIVE")
        database.execute("BEGIN EXCLUSIVE")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            event = json.loads(process.stderr.readline())
            database.close()
            result = json.loads(process.communicate()[0])
    assert "disk or processor" in event["delay"]["message"]
    assert process.returncode == 0, result
