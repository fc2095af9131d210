"""A copied job finishes without its card, although a symbolic link has replaced a parent of its
source since it was added.

The daemon restarts after the copy. In the control, the path has no symbolic link.
"""

import pytest

from harness.cards import describe_job, start_devnet, wait_for_job, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


@pytest.mark.slow
def test_copied_job_needs_no_source_behind_symbolic_link(stack, directory):
    client = start_devnet(stack, directory).client
    card = write_camera_card(directory / "media/CARD", "a.mov", 20 * MIB)
    job_id = add_job(client, card, "--copy-to", directory / "ssd", "--verify")
    if not IS_CONTROL:
        card.parent.symlink_to(card.parent.rename(directory / "moved"))
    with run_client_daemon(client, "--bwlimit", "100K"):
        wait_until(lambda: list_jobs(client)[job_id]["is_copied"], 60, "the card is copied")
    card.rename(directory / "ejected")

    stack.enter_context(run_client_daemon(client))
    job = wait_for_job(client, job_id, ("saved",), 30)
    assert_no_bug(job["state"] != "saved", describe_job(job))
