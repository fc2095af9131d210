"""The card's mount point has mode 0, by which the guide recognizes an empty mount point."""

from contextlib import ExitStack
from pathlib import Path

from harness.cards import (
    ENDED_STATES,
    describe_job,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_job,
)
from harness.drive_image import UnprivilegedClient
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_clips
from harness.upload_queue import add_job, run_client_daemon


def mount_card(directory: Path) -> Path:
    reader = directory / "CARD"
    reader.mkdir(mode=0o755 if IS_CONTROL else 0)
    mount_volume(write_clips(directory / "card", "a.mov", size=200_000), reader)
    return reader


def test_put_resumes_from_copy(stack: ExitStack, directory: Path) -> None:
    client = UnprivilegedClient(start_devnet(stack, directory).client.home)
    reader = mount_card(directory)
    arguments = ("put", reader, "--copy-to", directory / "SSD", "--verify")
    first = client.try_command(*arguments, "--max-total", 1)
    require_condition(first.exit_status != 0 and (directory / "SSD/CARD").exists(), f"{first}")
    unmount_volume(reader)
    second = client.try_command(*arguments)
    assert_no_bug(
        second.exit_status != 0, f"{describe_outcome(second)}: {second.output.get('error')}"
    )


def test_job_waits_for_card(stack: ExitStack, directory: Path) -> None:
    client = UnprivilegedClient(start_devnet(stack, directory).client.home)
    reader = mount_card(directory)
    job_id = add_job(client, reader, "--verify")
    unmount_volume(reader)
    with run_client_daemon(client):
        wait_for_job(client, job_id, ENDED_STATES, 15)
        mount_volume(directory / "card", reader)
        job = wait_for_job(client, job_id, ENDED_STATES, 40)
    assert_no_bug(job["state"] != "saved", describe_job(job))
