"""A card is ejected or exchanged after an update has scanned it, and before its upload starts."""

import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.cards import (
    BANDWIDTH_LIMIT,
    ENDED_STATES,
    add_slow_job,
    describe_job,
    fetch_contents,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_job,
    wait_for_scan,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.upload_queue import add_job, list_jobs, run_client_daemon


@pytest.mark.parametrize("has_other_card", [False, True])
def test_queued_update(stack: ExitStack, directory: Path, has_other_card: bool) -> None:
    client = start_devnet(stack, directory).client
    reader = directory / "CARD"
    clip = write_random_file(directory / "card/a.mov", 200_000).read_bytes()
    other_clip = write_random_file(directory / "other_card/private.mov", 300_000).read_bytes()
    mount_volume(directory / "card", reader)
    slow_job_id = add_slow_job(client, directory)
    job_id = add_job(client, reader, "--update", "--into", "Film")
    with run_client_daemon(client, "--bwlimit", BANDWIDTH_LIMIT):
        wait_for_scan(client, job_id)
        require_condition(list_jobs(client)[job_id]["state"] == "queued", "the job is queued")
        if not IS_CONTROL:
            unmount_volume(reader)
            if has_other_card:
                mount_volume(directory / "other_card", reader)
        client.run_command("queue", "cancel", slow_job_id)
        job = wait_for_job(client, job_id, (*ENDED_STATES, "waiting"), 90)
    saved = fetch_contents(client, "Film", directory / "output")
    assert_no_bug(
        (job["state"] == "saved" and clip not in saved) or other_clip in saved,
        f"own clip saved: {clip in saved}; other card's clip saved: {other_clip in saved}; "
        + describe_job(job),
    )


def test_second_source_of_put(stack: ExitStack, directory: Path) -> None:
    client = start_devnet(stack, directory).client
    first_source = write_random_file(directory / "A001/a.mov", 6 * MIB).parent
    reader = directory / "A002"
    write_random_file(directory / "card/old.mov", 200_000)
    mount_volume(directory / "card", reader)
    client.run_command("put", reader, "--update", "--into", "Film")
    clip = write_random_file(reader / "new.mov", 200_000).read_bytes()

    options = ("--update", "--into", "Film", "--bwlimit", BANDWIDTH_LIMIT)
    process = client.start_command("put", first_source, reader, *options)
    time.sleep(3)
    require_condition(process.poll() is None, "the first source is still uploading")
    if not IS_CONTROL:
        unmount_volume(reader)
    process.communicate(timeout=120)
    saved = fetch_contents(client, "Film", directory / "output")
    assert_no_bug(
        process.returncode == 0 and clip not in saved,
        f"status {process.returncode}; new clip saved: {clip in saved}",
    )
