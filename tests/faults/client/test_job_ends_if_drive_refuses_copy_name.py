"""A job whose copy has a name that its exFAT drive cannot store ends, or is refused.

In the control, the source's name has no colon.
"""

import re
from pathlib import Path

from harness.cards import ENDED_STATES, describe_job, start_devnet, wait_for_job
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.upload_queue import run_client_daemon

CLIP_SIZE = 8 * MIB
TIMEOUT_S = 45


def count_read_bytes(process_id):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{process_id}/io").read_text())[1])


def test_job_ends_if_drive_refuses_copy_name(stack, directory):
    client = start_devnet(stack, directory).client
    drive = stack.enter_context(mount_image(directory / "drive", "exfat")).mount_point
    source = directory / ("Interview 10.30" if IS_CONTROL else "Interview 10:30")
    write_random_file(source / "clip.mov", CLIP_SIZE)
    added = client.try_command("queue", "add", source, "--copy-to", drive, "--verify")
    if added.exit_status != 0:
        return
    daemon = stack.enter_context(run_client_daemon(client))
    job = wait_for_job(client, added.output["job_id"], ENDED_STATES, TIMEOUT_S)
    pass_count = count_read_bytes(daemon.pid) // CLIP_SIZE
    assert_no_bug(
        job["state"] not in ENDED_STATES,
        f"after {TIMEOUT_S} s and {pass_count} reads of the whole clip, {describe_job(job)}",
    )
