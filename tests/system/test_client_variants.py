"""Uploads to groups that cannot agree on a price."""

import json
import shutil
import subprocess
from contextlib import ExitStack

import psutil

from harness.devnet import Client, fetch_node_page, run_devnet
from harness.footage import MIB, write_random_file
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


def recover_home(network, home):
    client = Client(home)
    key = network.client.home / "secret.key"
    client.run_command("init", "--network", network.network_file, "--recovery-key", key)
    return client


def put_with_refused_quotes(network, content):
    with ExitStack() as stack:
        for node in network.list_nodes()[-3:]:
            restart_refusing_quotes(node, stack)
        upload = network.client.run_command("put", "-", stdin=content)
    assert upload["paid_chunk_count"] == upload["chunk_count"]
    network.run_command("up", "--nodes", 7)
    return upload


def restore_ledger(network, backup):
    network.run_command("down")
    shutil.rmtree(network.directory / "ledger")
    network.run_ledger_command("restore", backup)
    network.run_command("up", "--nodes", 7)


def test_content_is_paid_once_whichever_variant_a_home_would_choose(tmp_path):
    content = write_random_file(tmp_path / "clip", 30 * MIB).read_bytes()
    with run_devnet(tmp_path / "network", 7, standby_count=0) as network:
        network.run_ledger_command("backup", tmp_path / "backup")
        # This put starts first, and gets its input once every group has a price again.
        slow_client = recover_home(network, tmp_path / "slow")
        command = slow_client.build_command("put", "-", "--unchecked-stdin", "--json")
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as slow_put:
            upload = put_with_refused_quotes(network, content)
            repeated = json.loads(slow_put.communicate(content)[0])
        assert (repeated["link"], repeated["paid_amount"]) == (upload["link"], 0)

        restore_ledger(network, tmp_path / "backup")
        network.run_ledger_command("reconcile", "--no-payouts")
        recovered = recover_home(network, tmp_path / "recovered")
        estimate = recovered.run_command("put", "-", "--dry-run", stdin=content)
        assert estimate["unpaid_chunk_count"] == 0
        repeated = recovered.run_command("put", "-", stdin=content)
        assert (repeated["link"], repeated["paid_amount"]) == (upload["link"], 0)
        recovered.run_command("get", upload["link"], tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == content


def test_upload_before_reconcile_pays_no_second_variant_and_keeps_payout_account(tmp_path):
    content = write_random_file(tmp_path / "clip", 30 * MIB).read_bytes()
    with run_devnet(tmp_path / "network", 7, standby_count=0) as network:
        initial_balance = network.client.get_balance()
        network.run_ledger_command("backup", tmp_path / "backup")
        node_id = network.run_ledger_command("nodes")["nodes"][0]["node_id"]
        account = network.client.get_account()
        wait_until(
            lambda: network.run_ledger_command("set-payout-account", node_id, account)[
                "is_stored_on_node"
            ],
            60,
            "the node stores its certificate",
        )
        first = put_with_refused_quotes(network, content)
        restore_ledger(network, tmp_path / "backup")
        recovered = recover_home(network, tmp_path / "recovered")
        second = recovered.run_command("put", "-", stdin=content)
        network.run_ledger_command("reconcile", "--no-payouts")
        network.run_ledger_command("check")

        assert (second["link"], second["paid_amount"]) == (first["link"], 0)
        assert initial_balance - recovered.get_balance() == first["paid_amount"]
        recovered.run_command("get", second["link"], tmp_path / "copy")
        assert (tmp_path / "copy").read_bytes() == content
        assert network.run_ledger_command("nodes")["nodes"][0]["payout_account"] == account


def test_fully_paid_upload_needs_no_acceptable_price(devnet, tmp_path):
    client = devnet.create_client(tmp_path / "home", balance=1000)
    source = write_random_file(tmp_path / "clip", 2 * MIB)
    link = client.run_command("put", source)["link"]
    assert client.run_command("put", source, "--max-price", 99)["link"] == link
    other = write_random_file(tmp_path / "other", MIB)
    assert client.try_command("put", other, "--max-price", 99).get_error_code() == "price_too_high"
