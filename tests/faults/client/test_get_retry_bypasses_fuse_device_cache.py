"""Regression (P2): after a write error on exFAT, the repeated `get` succeeds with a corrupt file.

The output is exfat-fuse or ntfs-3g on a loop device. Its image is on a FUSE file system
that answers the write of one marked block of the clip with EIO, once. In the control, the fault is
the same, but the drive is mounted again between the two commands.
"""

import multiprocessing
import os
import stat
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness.devnet import run_devnet
from harness.drive_image import FORMAT_COMMANDS, MOUNT_COMMANDS, UnprivilegedClient
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.faulty_disk import serve_unwritable_image, start_image_server
from harness.footage import MIB, count_wrong_blocks, write_random_file
from harness.programs import run_tool, wait_until

CLIP_SIZE = 30 * MIB
FAULT_OFFSET = 10 * MIB
IMAGE_SIZE = 100 * MIB


@pytest.mark.parametrize("file_system", ["exfat", "ntfs"])
def test_get_retry_bypasses_fuse_device_cache(stack, directory, file_system):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    expected = write_random_file(directory / "A001/clip.mov", CLIP_SIZE).read_bytes()
    link = devnet.client.run_command("put", directory / "A001")["link"]
    image_path, fault_path = directory / "image", directory / "fault"
    fuse_directory, drive = directory / "fuse", directory / "drive"
    fuse_directory.mkdir()
    drive.mkdir()
    image_path.touch()
    os.truncate(image_path, IMAGE_SIZE)
    run_tool(*FORMAT_COMMANDS[file_system], image_path)
    marker = expected[FAULT_OFFSET : FAULT_OFFSET + 32]
    with ExitStack() as cleanup:
        start_image_server(
            cleanup, serve_unwritable_image, fuse_directory, image_path, marker, fault_path
        )
        output_path = drive / "A001/clip.mov"
        with mount_drive(fuse_directory / "image", file_system, drive):
            fault_path.touch()
            outcomes = [devnet.client.try_command("get", link, output_path.parent)]
            require_condition(not fault_path.exists(), "one write has failed")
            if outcomes[0].exit_status != 0 and not IS_CONTROL:
                outcomes.append(devnet.client.try_command("get", link, output_path.parent))
        if outcomes[0].exit_status != 0 and IS_CONTROL:
            with mount_drive(fuse_directory / "image", file_system, drive):
                outcomes.append(devnet.client.try_command("get", link, output_path.parent))
        results = ", then ".join(
            f"exit status {outcome.exit_status} ({outcome.get_error_code()})"
            for outcome in outcomes
        )
        with mount_drive(fuse_directory / "image", file_system, drive):
            if not output_path.exists():
                assert_no_bug(
                    outcomes[-1].exit_status == 0, f"{results}; the file has no final name"
                )
                return
            actual = output_path.read_bytes()
        wrong_count = count_wrong_blocks(actual, expected)
        assert_no_bug(
            wrong_count > 0,
            f"one EIO on {file_system}: {results}; "
            f"clip.mov has {wrong_count} wrong blocks of 4 KiB on the disk",
        )


@pytest.mark.parametrize("file_system", ["exfat", "ntfs"])
@pytest.mark.parametrize("can_read_device", [True, False])
def test_get_detects_shared_write_error(stack, directory, file_system, can_read_device):
    """Another program's sync on the drive receives the error."""
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = UnprivilegedClient(devnet.client.home)
    marker = os.urandom(32)
    (clip := directory / "clip.mov").write_bytes(
        b"".join(marker + os.urandom(MIB) for _ in range(8))
    )
    link = client.run_command("put", clip)["link"]
    image_path, fault_path = directory / "image", directory / "fault"
    for path in (fuse_directory := directory / "fuse", drive := directory / "drive"):
        path.mkdir()
    image_path.touch()
    os.truncate(image_path, IMAGE_SIZE)
    run_tool(*FORMAT_COMMANDS[file_system], image_path)
    arguments = (fuse_directory, image_path, marker, fault_path)
    (server := multiprocessing.Process(target=serve_unwritable_image, args=arguments)).start()
    stack.callback(server.terminate)
    wait_until(fuse_directory.is_mount, 30, "the image is served")
    device = stack.enter_context(mount_drive(fuse_directory / "image", file_system, drive))
    if not can_read_device:
        deny_device_access(stack, directory, device)
    other_file = stack.enter_context((drive / "other").open("wb"))
    fault_path.touch()
    process = client.start_command("get", link, drive / "clip.mov", "--bwlimit", "2M")

    def receive_error():
        try:
            os.fsync(other_file.fileno())
        except OSError:
            return True
        return process.poll() is not None

    wait_until(receive_error, 120, "a sync fails")
    process.communicate(timeout=120)
    require_condition(not fault_path.exists(), "one write has failed")
    assert_no_bug(process.returncode == 0, f"get ends with status {process.returncode}")


def test_get_reports_unreadable_device_as_not_checked(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = UnprivilegedClient(devnet.client.home)
    clip = write_random_file(directory / "clip.mov")
    (image_path := directory / "image").touch()
    os.truncate(image_path, IMAGE_SIZE)
    run_tool(*FORMAT_COMMANDS["ntfs"], image_path)
    (drive := directory / "drive").mkdir()
    device = stack.enter_context(mount_drive(image_path, "ntfs", drive))
    deny_device_access(stack, directory, device)
    arguments = ("get", client.run_command("put", clip)["link"], drive / "clip.mov")
    for _ in range(2):
        assert client.try_command(*arguments).get_error_code() == "not_checked"
    assert (drive / "clip.mov").read_bytes() == clip.read_bytes()
    assert client.run_command(*arguments, "--trust-cache")["existing_file_count"] == 1


def deny_device_access(stack: ExitStack, directory: Path, device: str) -> None:
    os.mknod(directory / "device", stat.S_IFBLK, Path(device).stat().st_rdev)
    run_tool("mount", "--bind", directory / "device", device)
    stack.callback(run_tool, "umount", "--no-canonicalize", "--lazy", device)


@contextmanager
def mount_drive(image_path, file_system, mount_point):
    with ExitStack() as cleanup:
        device = run_tool("losetup", "--find", "--show", image_path)
        cleanup.callback(run_tool, "losetup", "--detach", device)
        run_tool(*MOUNT_COMMANDS[file_system], device, mount_point)
        cleanup.callback(run_tool, "umount", mount_point)
        yield device
