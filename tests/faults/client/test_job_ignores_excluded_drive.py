"""A job does not depend on a drive that is mounted in an excluded directory of its source.

That drive is ejected before the job runs. In the control, it stays.
"""

import subprocess

import pytest

from harness.cards import (
    describe_job,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_job,
    write_camera_card,
)
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.upload_queue import add_job, run_client_daemon


@pytest.mark.slow
def test_job_ignores_excluded_drive(stack, directory):
    client = start_devnet(stack, directory).client
    card = stack.enter_context(mount_image(directory / "card", "exfat"))
    write_camera_card(card.mount_point, "a.mov")
    drive = stack.enter_context(mount_image(directory / "drive", "exfat"))
    source = directory / "media"
    for volume, name in ((card, "CARD"), (drive, "OTHER/DRIVE")):
        mount_volume(volume.mount_point, source / name)
        stack.callback(subprocess.run, ["umount", "--lazy", source / name])
    job_id = add_job(client, source, "--exclude", "OTHER", "--verify", "--trust-cache")
    if not IS_CONTROL:
        unmount_volume(source / "OTHER/DRIVE")

    stack.enter_context(run_client_daemon(client))
    job = wait_for_job(client, job_id, ("saved",), 30)
    assert_no_bug(not job["safe_to_erase"], describe_job(job))
