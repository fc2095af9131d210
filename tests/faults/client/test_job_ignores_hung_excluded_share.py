"""A job does not wait for a share that is mounted at or below an excluded directory of its source.

In the control, the share answers.
"""

import subprocess
import time
from contextlib import nullcontext

import pytest

from harness.cards import describe_job, mount_volume, start_devnet, wait_for_job, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.fuse_drive import mount_drive
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


@pytest.mark.slow
@pytest.mark.parametrize(
    ("share_path", "is_copied"), [("OTHER", False), ("OTHER/NAS", False), ("OTHER/NAS", True)]
)
def test_job_ignores_hung_excluded_share(stack, directory, share_path, is_copied):
    client = start_devnet(stack, directory).client
    share = stack.enter_context(mount_drive(directory / "share"))
    source = directory / "media"
    card = write_camera_card(source / "CARD", "a.mov", 20 * MIB)
    mount_volume(share.mount_point, source / share_path)
    stack.callback(subprocess.run, ["umount", "--lazy", source / share_path])
    options = ["--copy-to", directory / "ssd"] if is_copied else []
    job_id = add_job(client, source, "--exclude", "OTHER", "--verify", *options)
    if is_copied:
        with run_client_daemon(client, "--bwlimit", "100K"):
            wait_until(lambda: list_jobs(client)[job_id]["is_copied"], 60, "the card is copied")
        card.rename(directory / "ejected")

    with nullcontext() if IS_CONTROL else share.suspend_requests():
        # The kernel caches the status of a path for 1 s.
        time.sleep(2)
        stack.enter_context(run_client_daemon(client))
        job = wait_for_job(client, job_id, ("saved",), 90)
    assert_no_bug(not job["safe_to_erase"], describe_job(job))
