"""`verify --source` finds a cache below an overlay or a partition of a loop image.

One byte of the card changes below all caches.
"""

import os
import stat
from pathlib import Path

import pytest

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.footage import MIB, write_random_file
from harness.programs import run_tool


def mount_directory(stack, mount_point, *command):
    mount_point.mkdir()
    run_tool(*command, mount_point)
    stack.callback(run_tool, "umount", "--lazy", mount_point)
    return mount_point


def mount_overlay(stack, directory, card):
    lower = mount_directory(stack, directory / "lower", "bindfs", card)
    return mount_layers(stack, directory, lower)


def mount_layers(stack, directory, lower):
    (directory / "empty").mkdir()
    option = f"lowerdir={lower}:{directory / 'empty'}"
    return mount_directory(stack, directory / "source", "mount", "-toverlay", "-o", option, "none")


def mount_overlay_of_detached_drive(stack, directory, card):
    (lower := directory / "lower").mkdir()
    run_tool("mount", "--bind", card, lower)
    source = mount_layers(stack, directory, lower)
    run_tool("umount", "--lazy", lower)
    return source


def mount_overlay_of_absent_path(stack, directory, card):
    source = mount_overlay_of_detached_drive(stack, directory, card)
    (directory / "lower").rmdir()
    return source


def mount_partition(stack, directory, card):
    image = card.parent / "card.img"
    image.touch()
    os.truncate(image, 12 * MIB)
    device = run_tool("losetup", "--find", "--show", "--partscan", image)
    stack.callback(run_tool, "losetup", "--detach", device)
    run_tool("addpart", device, 1, 2048, 20480)
    numbers = Path(f"/sys/class/block/{Path(device).name}p1/dev").read_text().split(":")
    partition = directory / "partition"
    os.mknod(partition, stat.S_IFBLK | 0o600, os.makedev(*map(int, numbers)))
    run_tool("mkfs.ext4", "-q", partition)
    mount_point = mount_directory(stack, directory / "source", "mount", partition)
    return write_random_file(mount_point / "card/clip.mov", 2 * MIB).parent


@pytest.mark.parametrize(
    "mount_source",
    [mount_overlay, mount_overlay_of_detached_drive, mount_overlay_of_absent_path, mount_partition],
)
def test_verdict_bypasses_layered_cache(stack, directory, mount_source):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    card = write_random_file(drive.mount_point / "card/clip.mov", 2 * MIB).parent
    source = mount_source(stack, directory, card)
    prefix = (source / "clip.mov").read_bytes()[:64]
    run_tool("sync", "--file-system", source, card)
    link = client.run_command("put", source)["link"]
    drive.damage_content(prefix)
    assert client.try_command("verify", link, "--source", source).output["safe_to_erase"] is False


def test_overlay_of_visible_drive_is_safe_to_erase(stack, directory):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    card = write_random_file(drive.mount_point / "my card/clips/clip.mov").parents[1]
    source = mount_layers(stack, directory, card)
    clips = mount_directory(stack, directory / "clips", "mount", "--bind", source / "clips")
    assert client.run_command("put", source, clips, "--verify")["safe_to_erase"]
