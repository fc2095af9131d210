"""After a failed write, the next run of `--copy-to` verifies no copy that its drive lacks.

The drive is exfat-fuse or ntfs-3g on a loop device whose backing file comes from a FUSE driver, as
with a BitLocker drive behind dislocker, or an image on a share. One write of a clip's data fails.
In the control, no write fails.
"""

import os
from contextlib import ExitStack

import pytest

from harness.cards import ENDED_STATES, describe_job, start_devnet, wait_for_job
from harness.drive_image import FORMAT_COMMANDS, MOUNT_COMMANDS
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.faulty_disk import serve_unwritable_image, start_image_server
from harness.footage import MIB, count_wrong_blocks, write_random_file
from harness.programs import run_tool
from harness.upload_queue import add_job, run_client_daemon


@pytest.mark.parametrize(("file_system", "command"), [("exfat", "put"), ("ntfs", "queue")])
def test_failed_write_denies_copy_above_opaque_layer(stack, directory, file_system, command):
    client = start_devnet(stack, directory).client
    card = directory / "CARD_A"
    expected = write_random_file(card / "A001.mov", 2 * MIB).read_bytes()
    image_path, fault_path = directory / "image", directory / "fault"
    server, drive = directory / "server", directory / "drive"
    server.mkdir()
    drive.mkdir()
    image_path.touch()
    os.truncate(image_path, 64 * MIB)
    run_tool(*FORMAT_COMMANDS[file_system], image_path)
    marker = expected[MIB : MIB + 32]
    start_image_server(stack, serve_unwritable_image, server, image_path, marker, fault_path)

    def mount_drive(cleanup):
        device = run_tool("losetup", "--find", "--show", server / "image")
        cleanup.callback(run_tool, "losetup", "--detach", device)
        run_tool(*MOUNT_COMMANDS[file_system], device, drive)
        cleanup.callback(run_tool, "umount", drive)

    arguments = (card, "--copy-to", drive, "--verify")
    with ExitStack() as cleanup:
        mount_drive(cleanup)
        if not IS_CONTROL:
            fault_path.touch()
        if command == "put":
            outcomes = [client.try_command("put", *arguments) for _ in range(2)]
            copies = outcomes[1].output.get("copies", [])
            observation = ", then ".join(map(describe_outcome, outcomes))
        else:
            job_id = add_job(client, *arguments)
            with run_client_daemon(client):
                job = wait_for_job(client, job_id, ENDED_STATES, 60)
            copies, observation = job["copies"], describe_job(job)
    require_condition(not fault_path.exists(), "the write has failed")

    with ExitStack() as cleanup:
        mount_drive(cleanup)
        copy_path = drive / "CARD_A/A001.mov"
        actual = copy_path.read_bytes() if copy_path.exists() else b""
    wrong_count = count_wrong_blocks(actual, expected)
    is_verified = any(copy["is_verified"] for copy in copies)
    assert_no_bug(
        is_verified and wrong_count > 0,
        f"{observation}; {is_verified=}; after the next mount the copy has "
        f"{wrong_count} wrong blocks",
    )
