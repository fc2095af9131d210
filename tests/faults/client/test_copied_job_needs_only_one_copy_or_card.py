"""A copied job runs once while its copies are absent. Then one copy, or the card, returns."""

from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.cards import (
    BANDWIDTH_LIMIT,
    ENDED_STATES,
    add_slow_job,
    describe_job,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_job,
)
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon

# The job's drives, its further options, and the volume that returns.
CASES = {
    "only_drive_of_update": (["SSD"], ["--update"], "SSD"),
    "one_of_two_drives": (["SSD", "RAID"], [], "SSD"),
    "card": (["SSD"], [], "CARD"),
}


@pytest.mark.parametrize("case", CASES)
def test_copied_job_needs_only_one_copy_or_card(
    stack: ExitStack, directory: Path, case: str
) -> None:
    drive_names, options, returning_name = CASES[case]
    client = start_devnet(stack, directory).client
    volumes = directory / "volumes"
    write_clips(volumes / "CARD", "a.mov", "b.mov", size=200_000)
    for name in ["CARD", *drive_names]:
        mount_volume(volumes / name, directory / name)
    copy_options = [word for name in drive_names for word in ("--copy-to", directory / name)]
    slow_job_id = add_slow_job(client, directory)
    job_id = add_job(client, directory / "CARD", "--verify", *copy_options, *options)
    with run_client_daemon(client, "--bwlimit", BANDWIDTH_LIMIT):
        wait_until(lambda: list_jobs(client)[job_id]["is_copied"], 60, "the card is copied")
    client.run_command("queue", "cancel", slow_job_id)

    # The computer restarts without the card and the drives.
    for name in ["CARD", *drive_names]:
        unmount_volume(directory / name)
    if IS_CONTROL:
        mount_volume(volumes / returning_name, directory / returning_name)
    with run_client_daemon(client):
        if not IS_CONTROL:
            wait_for_job(client, job_id, ("waiting",), 30)
            mount_volume(volumes / returning_name, directory / returning_name)
        job = wait_for_job(client, job_id, ENDED_STATES, 40)
    assert_no_bug(job["state"] != "saved", f"with {returning_name} mounted, {describe_job(job)}")
