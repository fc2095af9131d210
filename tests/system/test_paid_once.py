"""Kills the client, coordinators or the ledger during an upload, and checks the debit."""

import json
import os
import random
import shutil
import signal
import time

import pytest

from harness.devnet import fetch_node_page, run_devnet
from harness.footage import MIB, describe_tree, write_random_file
from harness.programs import wait_until

CHUNK_COUNT = 96
KILL_COUNT = 4


def count_replicas(devnet):
    urls = [node["status_url"] for node in devnet.list_nodes() if node["state"] == "active"]
    return sum(fetch_node_page(url, "/status")["chunk_count"] for url in urls)


def interrupt_upload(devnet, source, victim, generator):
    """Starts `put` and kills the victim at a random point, before or after the first payment."""
    with devnet.client.start_command("put", source, "--bwlimit", "16M") as upload:
        time.sleep(generator.choice((0.05, 0.3, 1.5)) * generator.random())
        status = devnet.run_command("status")
        if victim == "ledger":
            os.kill(status["ledger"]["pid"], signal.SIGKILL)
        elif victim == "coordinator":
            # With 8 nodes and many chunks in flight, every node coordinates some of them.
            os.kill(generator.choice(status["nodes"])["pid"], signal.SIGKILL)
        time.sleep(0.3 * generator.random())
        upload.kill()
    if victim == "ledger":
        # `up` does not restart a process that is still exiting.
        wait_until(
            lambda: not devnet.run_command("status")["ledger"]["pid"], 60, "the ledger has ended"
        )
    devnet.run_command("up")


def reset_client_to_its_secret(devnet, key_file):
    shutil.rmtree(devnet.client.home)
    devnet.client.run_command("init", "--network", devnet.network_file, "--recovery-key", key_file)


@pytest.mark.parametrize("victim", ["client", "client-and-its-state", "coordinator", "ledger"])
def test_rerun_debits_exactly_the_sum_of_the_prices(victim, tmp_path):
    generator = random.Random(victim)
    source = write_random_file(tmp_path / "clip.raw", CHUNK_COUNT * MIB)
    with run_devnet(tmp_path / "net", 8) as devnet:
        client = devnet.client
        key_file = tmp_path / "recovery.key"
        key_file.write_text(client.run_command("key", "export")["recovery_key"])
        initial_balance = client.get_balance()
        for _ in range(KILL_COUNT):
            interrupt_upload(devnet, source, victim, generator)
            if victim == "client-and-its-state":
                reset_client_to_its_secret(devnet, key_file)

        link = client.run_command("put", source)["link"]
        chunks = client.run_command("receipts", link)["chunks"]
        assert len(chunks) > CHUNK_COUNT
        assert initial_balance - client.get_balance() == sum(chunk["price"] for chunk in chunks)
        devnet.run_ledger_command("check")

        reset_client_to_its_secret(devnet, key_file)
        repeated = client.run_command("put", source)
        assert (repeated["link"], repeated["paid_amount"]) == (link, 0)
        assert repeated["sent_bytes"] < MIB
        client.run_command("get", link, tmp_path / "copy")
        assert describe_tree(tmp_path / "copy") == describe_tree(source)


@pytest.mark.parametrize("victim", ["coordinator", "ledger"])
def test_running_upload_survives_a_kill_and_pays_once(victim, tmp_path):
    source = write_random_file(tmp_path / "clip.raw", CHUNK_COUNT * MIB)
    with run_devnet(tmp_path / "net", 8) as devnet:
        initial_balance = devnet.client.get_balance()
        status = devnet.run_command("status")
        with devnet.client.start_command("put", source, "--bwlimit", "16M") as process:
            wait_until(lambda: count_replicas(devnet) > 0, 60, "the upload has started")
            target = status["ledger"] if victim == "ledger" else status["nodes"][5]
            os.kill(target["pid"], signal.SIGKILL)
            if victim == "ledger":
                time.sleep(1)
                devnet.run_command("up")
            upload = json.load(process.stdout)
        assert process.returncode == 0, upload
        chunks = devnet.client.run_command("receipts", upload["link"])["chunks"]
        price_sum = sum(chunk["price"] for chunk in chunks)
        assert initial_balance - devnet.client.get_balance() == price_sum == upload["paid_amount"]
