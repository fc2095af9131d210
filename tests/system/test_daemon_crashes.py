"""Kills the daemon at random points, while cards come and go and a copy's drive fills or leaves.

The seed fixes the order and the delays of the faults, but not the daemon's own timing.
"""

import contextlib
import os
import random
import subprocess
import time
from pathlib import Path

import pytest

from harness.footage import MIB, describe_tree, write_clips
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state

CARD_COUNT = 4
FAULT_COUNT = 60
CLIP_SIZE = 3 * MIB + 1000

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a drive needs root")


class CardReader:
    """One path, at which at most one card is present."""

    def __init__(self, directory):
        self.path = directory / "CARD"
        self._shelf = directory / "shelf"
        self._shelf.mkdir()
        self._index = None

    def insert_card(self, index):
        if self._index is not None:
            self.path.rename(self._shelf / str(self._index))
        if index is not None:
            (self._shelf / str(index)).mkdir(exist_ok=True)
            (self._shelf / str(index)).rename(self.path)
        self._index = index


class Drive:
    """A file system that keeps its content while it is not mounted on `path`."""

    def __init__(self, directory):
        self.path = directory / "drive"
        self.device = directory / "device"
        self.path.mkdir()
        self.device.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "drive", self.device], check=True)
        (self.device / "copies").mkdir()
        self.set_mounted(True)

    def set_mounted(self, is_mounted):
        if is_mounted != self.path.is_mount():
            command = ["mount", "--bind", self.device] if is_mounted else ["umount", "--lazy"]
            subprocess.run([*command, self.path], check=True)

    def set_full(self, is_full):
        (self.device / "filler").unlink(missing_ok=True)
        with contextlib.suppress(OSError):
            (self.device / "filler").write_bytes(bytes(64 * MIB * is_full))


@pytest.fixture
def drive(tmp_path):
    mounted = Drive(tmp_path)
    yield mounted
    mounted.set_mounted(False)
    subprocess.run(["umount", "--lazy", mounted.device], check=True)


def test_job_waits_for_the_drive_of_its_copy(client, drive, tmp_path):
    job_id = add_job(client, write_clips(tmp_path / "CARD", "a.mov"), "--copy-to", drive.path)
    drive.set_mounted(False)
    with run_client_daemon(client):
        wait_for_state(client, job_id, "waiting")
        assert list(drive.path.iterdir()) == []
        drive.set_mounted(True)
        assert wait_for_state(client, job_id, "saved")["is_copied"]


def test_job_accepts_a_drive_that_is_mounted_after_it_was_added(client, drive, tmp_path):
    drive.set_mounted(False)
    job_id = add_job(client, write_clips(tmp_path / "CARD", "a.mov"), "--copy-to", drive.path)
    drive.set_mounted(True)
    with run_client_daemon(client):
        assert wait_for_state(client, job_id, "saved")["is_copied"]


def inject_fault(generator, client, daemon, reader, drive):
    job_id = generator.randint(1, CARD_COUNT)
    match generator.choice(["kill", "kill", "card", "card", "mount", "space", "pause"]):
        case "kill":
            daemon.kill()
            daemon.start()
        case "card":
            reader.insert_card(generator.choice([None, *range(CARD_COUNT)]))
        case "mount":
            drive.set_mounted(generator.random() < 0.7)
        case "space":
            drive.set_full(generator.random() < 0.3)
        case "pause":
            client.try_command("queue", "pause", job_id)
    # A waiting job retries at once, so that more faults find one that runs.
    for other_id in range(1, CARD_COUNT + 1):
        client.try_command("queue", "resume", other_id)
    time.sleep(generator.choice([0.01, 0.03, 0.1, 0.8]) * generator.random())


def is_verified(job):
    """With another card in the reader, the verdict covers the job's card, but not its path."""
    assert not (job["safe_to_erase"] and job["has_other_card"]), job
    return job["verified_unix_time_s"] is not None


def check_claims(client, drive, job, expected_clips, output_directory):
    paths = [copy["path"] for copy in job["copies"] if copy["is_verified"]]
    assert job["is_copied"] == (len(paths) == 2), job
    for path in paths:
        device_path = Path(path.replace(str(drive.path), str(drive.device)))
        assert describe_tree(device_path / "CLIPS") == expected_clips
    if is_verified(job) and not output_directory.exists():
        client.run_command("get", job["link"], output_directory)
        assert describe_tree(output_directory / "CLIPS") == expected_clips
        assert not list(output_directory.rglob("*.private"))


@pytest.mark.parametrize(
    "seed", [1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 21))]
)
def test_each_job_is_saved_and_paid_once(client, drive, tmp_path, seed):
    generator = random.Random(seed)
    reader = CardReader(tmp_path)
    (tmp_path / "second").mkdir()
    copy_options = ("--copy-to", drive.path / "copies", "--copy-to", tmp_path / "second")
    expected_clips = {}
    for index in range(CARD_COUNT):
        reader.insert_card(index)
        write_clips(reader.path, "CLIPS/a.mov", "CLIPS/b.mov", "take.private", size=CLIP_SIZE)
        job_id = add_job(client, reader.path, "--verify", "--exclude", "*.private", *copy_options)
        expected_clips[job_id] = describe_tree(reader.path / "CLIPS")

    def check_jobs():
        jobs = list_jobs(client)
        assert jobs.keys() == expected_clips.keys()
        for job_id, job in jobs.items():
            assert job["state"] != "failed", job
            check_claims(client, drive, job, expected_clips[job_id], tmp_path / f"output-{job_id}")

    with run_client_daemon(client, "--bwlimit", "8M") as daemon:
        for _ in range(FAULT_COUNT):
            inject_fault(generator, client, daemon, reader, drive)
            check_jobs()
        drive.set_full(False)
        drive.set_mounted(True)
        for index, job_id in enumerate(expected_clips):
            reader.insert_card(index)
            assert is_verified(wait_for_state(client, job_id, "saved"))
    check_jobs()

    jobs = list_jobs(client).values()
    links = sorted(job["link"] for job in jobs)
    assert sorted(entry["link"] for entry in client.run_command("ls")["entries"]) == links
    chunks = [chunk for link in links for chunk in client.run_command("receipts", link)["chunks"]]
    expected_cost = sum({chunk["address"]: chunk["price"] for chunk in chunks}.values())
    assert 10**9 - client.get_balance() == expected_cost
    assert sum(job["paid_amount"] for job in jobs) == expected_cost
    assert len(list((tmp_path / "second").iterdir())) == CARD_COUNT
    drive.set_mounted(False)
    assert list(drive.path.iterdir()) == []
