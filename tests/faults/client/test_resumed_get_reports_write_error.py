"""Regression (P2): a resumed `get` discards a write-back error, and succeeds with a corrupt file.

The output is ext4 on a loop device. Its image is on a FUSE file system that answers the write of
one marked block of the clip with EIO. In the control, the fault is the same, but the `get` is not
a resumed one.
"""

import os
import signal
from contextlib import ExitStack

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.faulty_disk import serve_unwritable_image, start_image_server
from harness.footage import MIB, count_wrong_blocks, write_random_file
from harness.programs import run_tool, wait_until

CLIP_SIZE = 400 * MIB
FAULT_OFFSET = 40 * MIB
IMAGE_SIZE = 600 * MIB


def test_resumed_get_reports_write_error(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    clip = write_random_file(directory / "clip.mov", CLIP_SIZE)
    expected = clip.read_bytes()
    link = devnet.client.run_command("put", clip)["link"]
    clip.unlink()
    image_path, fault_path = directory / "image", directory / "fault"
    fuse_directory, drive = directory / "fuse", directory / "drive"
    fuse_directory.mkdir()
    drive.mkdir()
    image_path.touch()
    os.truncate(image_path, IMAGE_SIZE)
    run_tool("mkfs.ext4", "-q", "-b", 4096, "-m", 0, image_path)
    marker = expected[FAULT_OFFSET : FAULT_OFFSET + 32]
    with ExitStack() as cleanup:
        start_image_server(
            cleanup, serve_unwritable_image, fuse_directory, image_path, marker, fault_path
        )
        run_tool("mount", "-o", "loop", fuse_directory / "image", drive)
        cleanup.callback(run_tool, "umount", drive)

        output_path = drive / "clip.mov"
        if not IS_CONTROL:
            process = devnet.client.start_command("get", link, output_path, "--bwlimit", "4M")
            wait_until(
                lambda: any(path.stat().st_size for path in drive.glob(".larkspur-partial-*")),
                120,
                "the partial file has data",
            )
            process.send_signal(signal.SIGINT)
            process.communicate()
        fault_path.touch()
        outcome = devnet.client.try_command("get", link, output_path, "--bwlimit", "20M")
        run_tool("umount", drive)
        run_tool("mount", "-o", "loop", fuse_directory / "image", drive)
        require_condition(not fault_path.exists(), "one write has failed")
        result = f"exit status {outcome.exit_status}, error {outcome.get_error_code()}"
        if not output_path.exists():
            assert_no_bug(
                outcome.exit_status == 0, f"after one EIO: {result}; the file has no final name"
            )
            return
        actual = output_path.read_bytes()
        wrong_count = count_wrong_blocks(actual, expected)
        assert_no_bug(
            wrong_count > 0,
            f"after one EIO: {result}, warnings {outcome.output.get('warnings')}; "
            f"clip.mov has {wrong_count} wrong blocks of 4 KiB on the disk",
        )
