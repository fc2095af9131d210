"""Two exFAT cards of a recorder without a clock differ only in the second of 100 takes."""

import os
import subprocess

from harness.cards import fetch_contents, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.footage import write_random_file
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


def test_jobs_tell_cards_apart_by_each_take(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [stack.enter_context(mount_image(directory / name, "exfat")) for name in "AB"]
    reader = directory / "CARD"
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    job_ids, takes = [], []
    for card in cards:
        for index in range(100):
            path = card.mount_point / f"TAKE{index:03}.wav"
            os.utime(write_random_file(path, 50_000, None if index == 1 else index), (10**9, 10**9))
        takes.append((card.mount_point / "TAKE001.wav").read_bytes())
        card.remount()
        if job_ids:
            unmount_volume(reader)
        mount_volume(card.mount_point, reader)
        job_ids.append(add_job(client, reader, "--verify"))
    assert job_ids[0] != job_ids[1]
    with run_client_daemon(client):
        wait_for_state(client, job_ids[1], "saved")
        wait_for_state(client, job_ids[0], "waiting")
        unmount_volume(reader)
        mount_volume(cards[0].mount_point, reader)
        for job_id, take in zip(job_ids, takes, strict=True):
            link = wait_for_state(client, job_id, "saved")["link"]
            assert take in fetch_contents(client, link, directory / f"output{job_id}")
