"""Regression: one unreadable sector of a card makes `put --verify` hang.

The card is ext4 on a loop device. Its image is on a FUSE file system that answers reads of one
marked block of the clip with EIO. The upload reads the clip from the page cache, so only the
verification meets that block. In the control, the block is in the last MiB of the clip.
"""

import json
import os
import subprocess
from contextlib import ExitStack

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, BrokenPromiseError, assert_no_bug, require_condition
from harness.faulty_disk import serve_unreadable_image, start_image_server
from harness.footage import MIB, write_random_file
from harness.programs import run_tool

CLIP_SIZE = 10 * MIB
IMAGE_SIZE = 64 * MIB
# Exceeds the default of --retry-for.
TIMEOUT_S = 360


def test_verify_ends_on_bad_sector(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    content = os.urandom(CLIP_SIZE)
    fault_offset = CLIP_SIZE - MIB if IS_CONTROL else CLIP_SIZE // 2
    marker = content[fault_offset : fault_offset + 32]
    image_path, fault_path = directory / "image", directory / "fault"
    fuse_directory, card = directory / "fuse", directory / "A001"
    other_card = write_random_file(directory / "B001/b1.mov").parent
    fuse_directory.mkdir()
    card.mkdir()
    image_path.touch()
    os.truncate(image_path, IMAGE_SIZE)
    run_tool("mkfs.ext4", "-q", "-b", 4096, image_path)
    with ExitStack() as cleanup:
        start_image_server(
            cleanup, serve_unreadable_image, fuse_directory, image_path, marker, fault_path
        )
        run_tool("mount", "-o", "loop", fuse_directory / "image", card)
        cleanup.callback(run_tool, "umount", card)
        (card / "a1.mov").write_bytes(content)

        options = ("--verify", "--json", "--progress", "json")
        command = devnet.client.build_command("put", card, other_card, *options)
        try:
            process = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, check=False)
        except subprocess.TimeoutExpired as timeout:
            require_condition(fault_path.exists(), "a read has failed")
            progress = json.loads(timeout.stderr.splitlines()[-1])
            raise BrokenPromiseError(
                f"put still runs after {TIMEOUT_S} s: phase {progress['phase']}, "
                f"{progress['completed'] // MIB} of {CLIP_SIZE // MIB} MiB, delay "
                f"{progress.get('delay')}"
            ) from None
        require_condition(fault_path.exists(), "a read has failed")
        first, second = json.loads(process.stdout)["sources"]
        assert_no_bug(
            first["safe_to_erase"],
            f"exit status {process.returncode}; A001: {first.get('error', {}).get('code')}; "
            f"B001: safe_to_erase={second['safe_to_erase']}",
        )
