"""A job that has copied an edited clone of its card is not SAFE TO ERASE after a crash.

The daemon is killed as soon as the copy is recorded. In the control, it is killed 3 s later.
"""

import os
import signal
import subprocess
import time

import pytest

from harness.cards import describe_job, invert_byte, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.slow
def test_killed_job_remembers_clone(stack, directory):
    client = start_devnet(stack, directory).client
    reader, unix_time_s = directory / "CARD", int(time.time()) - 3600
    cards = [stack.enter_context(mount_image(directory / n, "exfat")).mount_point for n in "AB"]
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    takes = [write_random_file(card / "TAKES/take.wav", 3 * MIB, 1) for card in cards]
    invert_byte(takes[1], 2 * MIB)
    for take in takes:
        os.utime(take, (unix_time_s, unix_time_s))
    mount_volume(takes[0].parent, reader)
    job_id = add_job(client, reader, "--copy-to", directory / "ssd", "--verify", "--trust-cache")
    unmount_volume(reader)
    mount_volume(takes[1].parent, reader)

    def has_record():
        paths = client.home.glob("copies/**/*")
        return any(path.is_file() and "tmp" not in path.name for path in paths)

    with run_client_daemon(client, "--bwlimit", "100K") as daemon:
        wait_until(has_record, 30, "the copy is recorded", 0.002)
        time.sleep(3 if IS_CONTROL else 0.01)
        os.kill(daemon.pid, signal.SIGKILL)

    stack.enter_context(run_client_daemon(client))
    job = wait_for_state(client, job_id, "saved")
    assert_no_bug(job["safe_to_erase"], describe_job(job))
