"""A job is not SAFE TO ERASE if it has read an edited clone of the card that was added.

They differ only between the samples of one take. In the control, the card stays in the reader.
"""

import os
import subprocess
import time

import pytest

from harness.cards import describe_job, invert_byte, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.fuse_drive import mount_drive
from harness.upload_queue import DaemonApi, add_job, list_jobs, run_client_daemon, wait_for_state


def create_card(stack, directory, drive):
    if drive == "share":
        return stack.enter_context(mount_drive(directory)).mount_point
    return stack.enter_context(mount_image(directory, drive.partition("_")[0])).mount_point


@pytest.mark.slow
@pytest.mark.parametrize(
    "drive",
    [
        "exfat",
        "exfat_copied",
        "ext4",
        *(pytest.param(drive, marks=pytest.mark.known_bug) for drive in ("share", "ext4_update")),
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
    if not IS_CONTROL:
        unmount_volume(reader)
        mount_volume(cards[1] / "TAKES", reader)

    stack.enter_context(run_client_daemon(client))
    job = wait_for_state(client, job_id, "saved")
    assert_no_bug(job["safe_to_erase"] != IS_CONTROL, describe_job(job))
    if drive == "ext4_update":
        return
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    require_condition(api.call_method("check-card", job_id=job_id)[0] == 200, "the check passes")
    assert list_jobs(client)[job_id]["safe_to_erase"]
