"""Drives and cards that have no volume id are exchanged at one mount point."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.devnet import Client, run_devnet
from harness.drive_image import mount_image
from harness.footage import write_random_file
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.fixture
def client(stack: ExitStack, directory: Path) -> Client:
    network = run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    return stack.enter_context(network).client


def test_queued_copy_waits_for_its_own_drive(client: Client, directory: Path) -> None:
    clip = write_random_file(directory / "CARD/a.mov", 1000)
    own, clone, mount_point = (directory / name for name in ("own", "clone", "mount"))
    own.mkdir()
    mount_point.mkdir()

    def connect_drive(drive: Path) -> None:
        subprocess.run(["mount", "--bind", drive, mount_point], check=True)

    connect_drive(own)
    client.run_command("queue", "cancel", add_job(client, clip, "--copy-to", mount_point))
    subprocess.run(["cp", "-a", own, clone], check=True)
    job_id = add_job(client, clip.parent, "--copy-to", mount_point)
    connect_drive(clone)
    with run_client_daemon(client):
        wait_for_state(client, job_id, "waiting")
        connect_drive(own)
        wait_for_state(client, job_id, "saved")
    assert (own / "CARD/a.mov").read_bytes() == clip.read_bytes()
    assert not (clone / "CARD").exists()


def test_watch_saves_another_card_with_an_equal_listing(client: Client, directory: Path) -> None:
    with mount_image(directory / "reader", "exfat") as card:
        client.run_command("watch", "add", card.mount_point, "--into", "Film", "--settle", "1s")
        contents = set()
        for job_id in ("1", "2"):
            clip = write_random_file(card.mount_point / "a.wav", 100_000)
            os.utime(clip, (10**9, 10**9))
            contents.add(clip.read_bytes())
            card.remount()
            with run_client_daemon(client):
                wait_for_state(client, job_id, "saved", 60)
    client.run_command("get", "Film", directory / "output")
    assert {path.read_bytes() for path in (directory / "output").rglob("*.wav")} == contents
    assert len(contents) == 2
