"""The guide's remedy for a deleted `.larkspur-drive` is to add the job again."""

from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.cards import (
    ENDED_STATES,
    describe_job,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_job,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.upload_queue import add_job, run_client_daemon


@pytest.mark.parametrize("fault", ["deleted_marker", "replaced_drive"])
def test_readded_job_accepts_present_copy_drive(
    stack: ExitStack, directory: Path, fault: str
) -> None:
    client = start_devnet(stack, directory).client
    drive = directory / "SSD"
    mount_volume(directory / "drive", drive)
    arguments = (write_clips(directory / "CARD", "a.mov"), "--copy-to", drive, "--verify")
    first_id = add_job(client, *arguments)
    require_condition((drive / ".larkspur-drive").exists(), "the drive has a marker")
    if not IS_CONTROL and fault == "deleted_marker":
        (drive / ".larkspur-drive").unlink()
    elif not IS_CONTROL:
        unmount_volume(drive)
        mount_volume(directory / "new_drive", drive)

    outcome = client.try_command("queue", "add", *arguments)
    if outcome.exit_status != 0:
        return  # A refusal can tell the user to cancel the first job.
    with run_client_daemon(client):
        job = wait_for_job(client, outcome.output["job_id"], ENDED_STATES, 35)
    assert_no_bug(
        job["state"] != "saved",
        f"the first job was {first_id}, and the second is {describe_job(job)}",
    )
