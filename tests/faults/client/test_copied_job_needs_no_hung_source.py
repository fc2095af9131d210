"""A job with a verified copy must finish from that copy while its source's share hangs.

The daemon restarts after the copy. In the control, the share answers.
"""

import time
from contextlib import nullcontext

import pytest

from harness.cards import describe_job, start_devnet, wait_for_job, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.fuse_drive import mount_drive
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


@pytest.mark.slow
# The kernel caches the lookup of a path for 1 s.
@pytest.mark.parametrize("delay_s", [0, 2])
def test_copied_job_needs_no_hung_source(stack, directory, delay_s):
    client = start_devnet(stack, directory).client
    share = stack.enter_context(mount_drive(directory / "share"))
    write_camera_card(share.backing_directory / "files/A001", "a.mov", 20 * 2**20)
    (directory / "raid").mkdir()
    job_id = add_job(client, share.mount_point / "A001", "--copy-to", directory / "raid")
    with run_client_daemon(client, "--bwlimit", "100K"):
        wait_until(lambda: list_jobs(client)[job_id]["is_copied"], 60, "the card is copied")
    with nullcontext() if IS_CONTROL else share.suspend_requests():
        time.sleep(delay_s)
        stack.enter_context(run_client_daemon(client))
        job = wait_for_job(client, job_id, ("saved",), 60)
    assert_no_bug(job["state"] != "saved", describe_job(job))
