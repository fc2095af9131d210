"""A job that has replaced a deleted copy from an edited clone is not SAFE TO ERASE after a crash.

The daemon is killed as soon as the new copies are recorded. In the control, it is killed 3 s later.
The kill hits the critical interval in only some runs.
"""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress

import pytest

from harness.cards import (
    describe_job,
    fetch_contents,
    invert_byte,
    mount_volume,
    start_devnet,
    unmount_volume,
)
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state


@pytest.mark.slow
def test_killed_job_remembers_clone_of_second_copy(stack, directory):
    client = start_devnet(stack, directory).client
    reader, unix_time_s = directory / "CARD", int(time.time()) - 3600
    cards = [stack.enter_context(mount_image(directory / n, "exfat")).mount_point for n in "AB"]
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    takes = [write_random_file(card / "TAKES/take.wav", 3 * MIB, 1) for card in cards]
    invert_byte(takes[1], 2 * MIB)
    for take in takes:
        os.utime(take, (unix_time_s, unix_time_s))
    mount_volume(takes[0].parent, reader)
    copy_options = ["--copy-to", directory / "first", "--copy-to", directory / "second"]
    job_id = add_job(client, reader, *copy_options, "--verify", "--trust-cache")
    with run_client_daemon(client, "--bwlimit", "100K"):
        wait_until(lambda: list_jobs(client)[job_id]["is_copied"], 60, "the card is copied")
    shutil.rmtree(directory / "second/CARD")
    unmount_volume(reader)
    mount_volume(takes[1].parent, reader)

    def read_records():
        with suppress(FileNotFoundError):
            paths = [path for path in client.home.glob("copies/**/*") if "tmp" not in path.name]
            return {path.read_bytes() for path in paths if path.is_file()}
        return set()

    records = read_records()

    def has_new_record():
        return (directory / "second/CARD/take.wav").exists() and read_records() - records

    with run_client_daemon(client) as daemon:
        wait_until(has_new_record, 30, "the new copies are recorded", 0.002)
        time.sleep(3 if IS_CONTROL else 0.01)
        os.kill(daemon.pid, signal.SIGKILL)

    stack.enter_context(run_client_daemon(client))
    job = wait_for_state(client, job_id, "saved")
    is_saved = takes[0].read_bytes() in fetch_contents(client, "CARD", directory / "output")
    assert_no_bug(job["safe_to_erase"] and not is_saved, f"{is_saved=}; {describe_job(job)}")
