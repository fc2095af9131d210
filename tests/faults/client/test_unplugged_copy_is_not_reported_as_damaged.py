"""A running job does not call a copy damaged because its drive was unplugged.

The drive fails its reads until the system unmounts it, and the upload continues from a second copy.
In the control, it is unmounted without a failed read.
"""

import subprocess
import time

import pytest

from harness.cards import add_slow_job, describe_job, mount_volume, start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.fuse_drive import BAD_SECTOR_NAME, mount_drive
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


@pytest.mark.slow
def test_unplugged_copy_is_not_reported_as_damaged(stack, directory):
    client = start_devnet(stack, directory).client
    drive, ssd = stack.enter_context(mount_drive(directory / "drive")), directory / "SSD"
    mount_volume(drive.mount_point, ssd)
    stack.callback(subprocess.run, ["umount", "--lazy", ssd])
    card = write_camera_card(directory / "CARD", "a.mov", 40 * MIB)
    stack.enter_context(run_client_daemon(client, "--bwlimit", "4M"))
    slow_id = add_slow_job(client, directory)
    job_id = add_job(client, card, "--copy-to", ssd, "--copy-to", directory / "second")
    wait_until(lambda: list_jobs(client)[job_id]["is_copied"], 60, "the card is copied")
    card.rename(directory / "ejected")

    def list_records():
        return set((client.home / "copies").rglob("*"))

    records = list_records()
    if not IS_CONTROL:
        (drive.backing_directory / BAD_SECTOR_NAME).write_text(str(10 * MIB))
    client.run_command("queue", "cancel", slow_id)
    if not IS_CONTROL:
        wait_until(lambda: list_records() != records, 60, "a read has failed", 0.01)
    subprocess.run(["umount", "--lazy", ssd], check=True)
    time.sleep(8)

    job = list_jobs(client)[job_id]
    require_condition(job["state"] == "running", describe_job(job))
    assert_no_bug(not job["is_copied"] or "damaged" in str(job["warnings"]), describe_job(job))
