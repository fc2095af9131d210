"""A job is not SAFE TO ERASE if it has read an edited clone of the exFAT card that was added.

The job is an update, or its source is the directory in which the card is mounted. In the control,
it is neither.
"""

import os
import subprocess
import time

import pytest

from harness.cards import describe_job, invert_byte, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["update", "parent_directory"])
def test_job_gives_no_verdict_for_clone_in_update_or_below_source(stack, directory, kind):
    client = start_devnet(stack, directory).client
    reader, unix_time_s = directory / "media/CARD", int(time.time()) - 3600
    cards = [stack.enter_context(mount_image(directory / n, "exfat")).mount_point for n in "AB"]
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    takes = [write_random_file(card / "TAKES/take.wav", 3 * MIB, 1) for card in cards]
    invert_byte(takes[1], 2 * MIB)
    for take in takes:
        os.utime(take, (unix_time_s, unix_time_s))
    source = {"update": [reader, "--update"], "parent_directory": [reader.parent]}[kind]
    options = ["--into", "Film", "--verify", "--trust-cache"]
    mount_volume(takes[0].parent, reader)
    job_id = add_job(client, *([reader] if IS_CONTROL else source), *options)
    unmount_volume(reader)
    mount_volume(takes[1].parent, reader)

    stack.enter_context(run_client_daemon(client))
    job = wait_for_state(client, job_id, "saved")
    assert_no_bug(job["safe_to_erase"], describe_job(job))
