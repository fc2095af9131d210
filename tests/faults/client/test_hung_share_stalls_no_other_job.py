"""Regression: watches or a job of a share that hangs stopped the other jobs and the pages.

In the control, the share answers.
"""

import time
from contextlib import nullcontext

import pytest

from harness.cards import describe_job, start_devnet, wait_for_job, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.fuse_drive import mount_drive
from harness.programs import wait_until
from harness.upload_queue import DaemonApi, add_job, list_jobs, run_client_daemon, wait_for_state

WATCH_COUNT = 30
TIMEOUT_S = 90

pytestmark = pytest.mark.slow


def test_watches_of_hung_share_stall_no_job(stack, directory):
    client = start_devnet(stack, directory).client
    share = stack.enter_context(mount_drive(directory / "share"))
    for index in range(WATCH_COUNT):
        (share.mount_point / str(index)).mkdir()
        client.run_command("watch", "add", share.mount_point / str(index), "--into", "Film")
    stack.enter_context(run_client_daemon(client))
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    with nullcontext() if IS_CONTROL else share.suspend_requests():
        # Each watch starts its next scan.
        time.sleep(5)
        job_id = add_job(client, write_camera_card(directory / "A001", "a.mov"))
        job = wait_for_job(client, job_id, ("saved",), TIMEOUT_S)
        assert_no_bug(job["state"] != "saved", describe_job(job))
        require_condition(api.call_method("get-state")[0] == 200, "the pages answer")


@pytest.mark.parametrize("is_running", [False, True])
def test_job_of_hung_share_stalls_no_job(stack, directory, is_running):
    client = start_devnet(stack, directory).client
    share = stack.enter_context(mount_drive(directory / "share"))
    size = 600 * 2**20 if is_running else 2**20
    write_camera_card(share.backing_directory / "files/A001", "a.mov", size)
    hung_id = add_job(client, share.mount_point / "A001")
    job_id = add_job(client, write_camera_card(directory / "B001", "b.mov"))
    if is_running:
        stack.enter_context(run_client_daemon(client))
        wait_for_state(client, hung_id, "running")
    with nullcontext() if IS_CONTROL else share.suspend_requests():
        if not is_running:
            stack.enter_context(run_client_daemon(client))
        job = wait_for_job(client, job_id, ("saved",), TIMEOUT_S)
        hung_job = list_jobs(client)[hung_id]
        assert_no_bug(job["state"] != "saved", f"{describe_job(hung_job)}; {describe_job(job)}")
        require_condition(
            IS_CONTROL or "does not answer" in hung_job["error"]["message"], describe_job(hung_job)
        )
    wait_for_state(client, hung_id, "saved", 300)


def test_unread_chunks_of_hung_share_stall_no_job(stack, directory):
    """Under the bandwidth limit, the client has memory for fewer chunks than the large clip has."""
    client = start_devnet(stack, directory).client
    share = stack.enter_context(mount_drive(directory / "share"))
    write_camera_card(share.backing_directory / "files/A001", "a.mov", 300 * 2**20)
    hung_id = add_job(client, share.mount_point / "A001")
    job_id = add_job(client, write_camera_card(directory / "B001", "b.mov"))
    stack.enter_context(run_client_daemon(client, "--bwlimit", "3M"))
    wait_until(lambda: list_jobs(client)[hung_id]["paid_amount"] > 0, 120, "the job sends")
    with nullcontext() if IS_CONTROL else share.suspend_requests():
        job = wait_for_job(client, job_id, ("saved",), 2 * TIMEOUT_S)
    assert_no_bug(job["state"] != "saved", describe_job(job))
