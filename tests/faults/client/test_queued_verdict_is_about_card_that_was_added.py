"""Two cards have equal listings, and are exchanged while the first one's job awaits its turn."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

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
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.upload_queue import add_job, list_jobs, run_client_daemon


def test_queued_verdict_is_about_card_that_was_added(stack: ExitStack, directory: Path) -> None:
    client = start_devnet(stack, directory).client
    cards = [stack.enter_context(mount_image(directory / name, "exfat")) for name in ("A", "B")]
    contents = []
    # A recorder without a clock writes takes of one length.
    for card in cards:
        clip = write_random_file(card.mount_point / "TAKE001.wav", 2 * MIB)
        os.utime(clip, (10**9, 10**9))
        contents.append(clip.read_bytes())
        card.remount()
    reader = directory / "CARD"
    mount_volume(cards[0].mount_point, reader)
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    slow_job_id = add_slow_job(client, directory)
    job_id = add_job(client, reader, "--into", "Film", "--verify")
    with run_client_daemon(client, "--bwlimit", BANDWIDTH_LIMIT):
        wait_for_scan(client, job_id)
        require_condition(list_jobs(client)[job_id]["state"] == "queued", "the job is queued")
        if not IS_CONTROL:
            unmount_volume(reader)
            mount_volume(cards[1].mount_point, reader)
        client.run_command("queue", "cancel", slow_job_id)
        job = wait_for_job(client, job_id, (*ENDED_STATES, "waiting"), 120)
    saved = fetch_contents(client, "Film", directory / "output")
    assert_no_bug(
        (job["state"] == "saved" and contents[0] not in saved) or contents[1] in saved,
        f"own clip saved: {contents[0] in saved}; other card's clip saved: {contents[1] in saved}; "
        f"has_other_card={job['has_other_card']}; {describe_job(job)}",
    )
