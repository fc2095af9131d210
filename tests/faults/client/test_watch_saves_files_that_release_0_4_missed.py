"""A watch of 0.4.0 (in RELEASE_0_4_BIN) records the clips of an ejected card as saved."""

import os
from pathlib import Path

import pytest

from harness.cards import (
    BANDWIDTH_LIMIT,
    add_slow_job,
    fetch_contents,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_scan,
)
from harness.devnet import Client
from harness.fault_test import require_condition
from harness.footage import write_random_file
from harness.upload_queue import run_client_daemon, wait_for_state


class EarlierClient(Client):
    def build_command(self, *arguments):
        return [
            f"{Path(os.environ['RELEASE_0_4_BIN'], 'larkspur')}",
            *super().build_command(*arguments)[1:],
        ]


@pytest.mark.slow
def test_watch_saves_files_that_release_0_4_missed(stack, directory):
    client = EarlierClient(directory / "home")
    network = start_devnet(stack, directory)
    client.run_command("init", "--network", network.network_file)
    network.run_ledger_command("deposit", client.get_account(), 10**9, "--reference", "watch")
    card, reader = directory / "card", directory / "Ingest/A001"
    clips = {write_random_file(card / name, 200_000).read_bytes() for name in ("a.mov", "b.mov")}
    mount_volume(card, reader)
    slow_job_id = add_slow_job(client, directory)
    client.run_command("watch", "add", reader.parent, "--into", "Film", "--settle", "1s")
    with run_client_daemon(client, "--bwlimit", BANDWIDTH_LIMIT):
        wait_for_scan(client, "2")
        unmount_volume(reader)
        client.run_command("queue", "cancel", slow_job_id)
        wait_for_state(client, "2", "saved")
    require_condition(not fetch_contents(client, "Film", directory / "before"), "no clip is saved")

    client = Client(client.home)
    with run_client_daemon(client):
        mount_volume(card, reader)
        wait_for_state(client, "3", "saved")
    assert fetch_contents(client, "Film", directory / "after") == clips
