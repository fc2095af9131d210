"""Two cards that pass through one directory of an ext4 drive get two jobs.

Their recorder has no clock, and they differ only in the second of 100 takes. The first is COPIED,
and the daemon has stopped, when the second is added. In the control, they differ in the first take.
"""

import os
import shutil

from harness.cards import describe_job, fetch_contents, start_devnet, wait_for_job
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


def write_takes(root):
    """Returns the content of the one take that no other card has."""
    differing_index = 0 if IS_CONTROL else 1
    for index in range(100):
        path = root / f"TAKE{index:03}.wav"
        write_random_file(path, 50_000, None if index == differing_index else index)
        os.utime(path, (10**9, 10**9))
    return (root / f"TAKE{differing_index:03}.wav").read_bytes()


def test_jobs_tell_cards_apart_on_drive_with_change_times(stack, directory):
    client = start_devnet(stack, directory).client
    card = stack.enter_context(mount_image(directory / "drive", "ext4")).mount_point / "CARD"
    arguments = (card, "--copy-to", directory / "ssd", "--into", "Film", "--verify")
    takes = [write_takes(card)]
    first_id = add_job(client, *arguments)
    with run_client_daemon(client, "--bwlimit", "100K"):
        wait_until(lambda: list_jobs(client)[first_id]["is_copied"], 60, "the first card is copied")
    shutil.rmtree(card)
    takes.append(write_takes(card))
    second_id = add_job(client, *arguments)
    stack.enter_context(run_client_daemon(client))
    job_ids = (first_id, second_id)
    jobs = [wait_for_job(client, job_id, ("saved", "failed"), 120) for job_id in job_ids]

    contents = fetch_contents(client, "Film", directory / "output")
    are_saved = [take in contents for take in takes]
    assert_no_bug(
        not all(are_saved), f"{list(map(describe_job, jobs))}; the takes are saved: {are_saved}"
    )
