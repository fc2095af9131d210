"""A job is not SAFE TO ERASE if it has read an edited clone of the card that was added.

They differ only between the samples of one take. In the control, the card stays in the reader.
Nothing shows that on a share, so there the job needs a check with the card in the control too.
"""

import os
import subprocess
import time

import pytest

from harness.cards import (
    check_job,
    describe_job,
    invert_byte,
    mount_volume,
    start_devnet,
    unmount_volume,
)
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.fuse_drive import mount_drive
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


def create_card(stack, directory, drive):
    if drive.startswith("share"):
        return stack.enter_context(mount_drive(directory)).mount_point
    return stack.enter_context(mount_image(directory, drive.partition("_")[0])).mount_point


@pytest.mark.slow
@pytest.mark.parametrize(
    "drive",
    [
        "exfat",
        "exfat_copied",
        "ext4",
        "ext4_update",
        "share",
        "share_server",
    ],
)
def test_job_gives_no_verdict_for_clone(stack, directory, drive):
    client = start_devnet(stack, directory).client
    reader, unix_time_s = directory / "CARD", int(time.time()) - 3600
    cards = [create_card(stack, directory / name, drive) for name in "AB"]
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    for card in cards:
        take = write_random_file(card / "TAKES/take.wav", 3 * MIB, 1)
        if card == cards[1]:
            invert_byte(take, 2 * MIB)
        os.utime(take, (unix_time_s, unix_time_s))
    options = ["--verify", "--trust-cache"]
    options += ["--copy-to", directory / "ssd"] if drive == "exfat_copied" else []
    options += ["--update"] if drive == "ext4_update" else []
    mount_volume(cards[0] / "TAKES", reader)
    job_id = add_job(client, reader, *options)
    if not IS_CONTROL and drive == "share_server":
        # The server's reader gets the clone, and the share stays mounted.
        takes = [directory / name / "backing/files/TAKES/take.wav" for name in "AB"]
        takes[1].replace(takes[0])
    elif not IS_CONTROL:
        unmount_volume(reader)
        mount_volume(cards[1] / "TAKES", reader)

    stack.enter_context(run_client_daemon(client))
    job = wait_for_state(client, job_id, "saved")
    is_provable = IS_CONTROL and not drive.startswith("share")
    assert_no_bug(job["safe_to_erase"] != is_provable, describe_job(job))
    require_condition(check_job(client, job_id), "the check with the card passes")
    unmount_volume(reader)
    assert_no_bug(check_job(client, job_id) != is_provable, "the check without the card")
