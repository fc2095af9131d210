"""A command whose copy of a card has ended early does not end with an earlier card's verdict.

The first card is copied, and its upload is interrupted. While the same command copies the second,
the copy's drive fills or fails. That card is not mounted at the next run. In the control, it is.
"""

import fcntl
import os
import struct
import subprocess
from contextlib import ExitStack

import pytest

from harness.cards import (
    interrupt_after_copy,
    list_matching_paths,
    mount_volume,
    start_devnet,
    unmount_volume,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.programs import run_tool, wait_until


def has_staged_bytes(drive):
    """Before that, a full drive is refused at once."""
    for path in drive.glob(".larkspur-partial-*/**/*"):
        if path.is_file() and path.stat().st_size > MIB:
            with path.open("rb") as file:
                return any(file.read(16))
    return False


@pytest.mark.slow
@pytest.mark.parametrize("cause", ["full_drive", "unplugged_drive"])
def test_interrupted_copy_gets_no_earlier_verdict(stack, directory, cause):
    client = start_devnet(stack, directory).client
    reader, drive = directory / "CARD", directory / "ssd"
    drive.mkdir()
    run_tool("truncate", "-s", "400M", directory / "image")
    run_tool("mkfs.ext4", "-q", directory / "image")
    run_tool("mount", "-o", "loop", directory / "image", drive)
    stack.callback(subprocess.run, ["umount", "--lazy", drive])
    arguments = (reader, "--update", "--copy-to", drive, "--into", "Film", "--verify")
    mount_volume(write_camera_card(directory / "first", "first.mov"), reader)
    interrupt_after_copy(client, *arguments)
    unmount_volume(reader)
    mount_volume(write_camera_card(directory / "second", "second.mov", 200 * MIB), reader)
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    with client.start_command("put", *arguments) as process:
        wait_until(lambda: has_staged_bytes(drive), 60, "the copy starts", 0.002)
        if cause == "full_drive":
            subprocess.run(["fallocate", "-l", "400M", drive / "filler"])
        else:
            # EXT4_IOC_SHUTDOWN makes all further writes fail, as after a pulled cable.
            with ExitStack() as cleanup:
                cleanup.callback(os.close, descriptor := os.open(drive, os.O_RDONLY))
                fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 1))
        process.communicate()
    run_tool("umount", drive)
    run_tool("mount", "-o", "loop", directory / "image", drive)
    (drive / "filler").unlink(missing_ok=True)
    require_condition(not any((drive / "CARD").rglob("second.mov")), "the copy is unfinished")
    if not IS_CONTROL:
        unmount_volume(reader)
    result = subprocess.run(client.build_command("put", *arguments), capture_output=True, text=True)
    paths = list_matching_paths(client, "*.mov")
    states = [(entry["name"], entry["state"]) for entry in client.run_command("ls")["entries"]]
    verdicts = [line for line in result.stdout.splitlines() if "SAFE TO ERASE" in line]
    assert_no_bug(
        result.returncode == 0 and not any(path.endswith("second.mov") for path in paths),
        f"status {result.returncode}; {verdicts}; saved: {paths}; ls: {states}",
    )
