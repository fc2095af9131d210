"""`--copy-to` verifies no copy that its drive has stored wrongly twice.

The drive is exfat-fuse or ntfs-3g on a loop device. A thread stands for a drive that stores one
block wrongly: it changes that block in the image, below the device's cache, whenever it is
written. In the control, it does so only once.
"""

import mmap
import os
import threading
from contextlib import ExitStack

import pytest

from harness.drive_image import FORMAT_COMMANDS, MOUNT_COMMANDS
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, count_wrong_blocks, write_random_file
from harness.programs import run_tool

IMAGE_SIZE = 100 * MIB
# Each pass over these files gives the thread time to act between a write and its reread.
SMALL_FILE_COUNT = 1500


def damage_written_blocks(image_path, marker, damaged_offsets, stop_event):
    with image_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        while not stop_event.wait(0.001) and not (IS_CONTROL and damaged_offsets):
            if (offset := image.find(marker)) >= 0:
                image[offset] ^= 0xFF
                damaged_offsets.append(offset)


@pytest.mark.parametrize("file_system", ["exfat", "ntfs"])
def test_rewritten_copy_is_reread_from_drive(stack, directory, file_system):
    client = start_network(stack, directory, 5).create_client("client", BALANCE)
    card = directory / "CARD_A"
    expected = write_random_file(card / "A001.mov", 2 * MIB).read_bytes()
    for index in range(SMALL_FILE_COUNT):
        write_random_file(card / f"SIDECARS/{index // 100}/{index}.xml", 100)
    image_path, drive = directory / "image", directory / "drive"
    drive.mkdir()
    image_path.touch()
    os.truncate(image_path, IMAGE_SIZE)
    run_tool(*FORMAT_COMMANDS[file_system], image_path)

    def mount_drive(cleanup):
        device = run_tool("losetup", "--find", "--show", image_path)
        cleanup.callback(run_tool, "losetup", "--detach", device)
        run_tool(*MOUNT_COMMANDS[file_system], device, drive)
        cleanup.callback(run_tool, "umount", drive)

    damaged_offsets, stop_event = [], threading.Event()
    thread_arguments = (image_path, expected[MIB : MIB + 32], damaged_offsets, stop_event)
    thread = threading.Thread(target=damage_written_blocks, args=thread_arguments)
    with ExitStack() as cleanup:
        mount_drive(cleanup)
        thread.start()
        cleanup.callback(thread.join)
        cleanup.callback(stop_event.set)
        outcome = client.try_command("put", card, "--copy-to", drive, "--verify")
    require_condition(len(damaged_offsets) == (1 if IS_CONTROL else 2), f"{damaged_offsets=}")

    with ExitStack() as cleanup:
        mount_drive(cleanup)
        copy_path = drive / "CARD_A/A001.mov"
        wrong_count = (
            count_wrong_blocks(copy_path.read_bytes(), expected) if copy_path.exists() else 0
        )
    assert_no_bug(
        outcome.exit_status == 0 and wrong_count > 0,
        f"{describe_outcome(outcome)}, safe_to_erase={outcome.output.get('safe_to_erase')}, copies "
        f"{outcome.output.get('copies')}; the copy has {wrong_count} wrong blocks",
    )
