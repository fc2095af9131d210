"""A job is not shown as COPIED while its daemon reads the card because the only copy is lost.

The copy's clip is deleted during the upload. In the control, it stays.
"""

import time

from harness.cards import describe_job, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


def test_job_is_not_copied_while_it_needs_its_card(stack, directory):
    client = start_devnet(stack, directory).client
    card = write_random_file(directory / "A001/clip.mov", 300 * MIB).parent
    copy_path = directory / "ssd/A001/clip.mov"
    job_id = add_job(client, card, "--copy-to", directory / "ssd", "--verify")
    stack.enter_context(run_client_daemon(client, "--bwlimit", "5M"))
    wait_until(lambda: list_jobs(client)[job_id]["is_copied"], 60, "the card is copied", 0.1)
    if not IS_CONTROL:
        copy_path.unlink()
    time.sleep(25)
    job = list_jobs(client)[job_id]
    require_condition(job["state"] != "saved", "the upload is unfinished")
    assert_no_bug(
        job["is_copied"] and not job["warnings"] and not copy_path.exists(),
        f"25 s after the clip was deleted from the only copy: {describe_job(job)}, "
        f"copies={job['copies']}, warnings={job['warnings']}, progress={job['progress']}",
    )
