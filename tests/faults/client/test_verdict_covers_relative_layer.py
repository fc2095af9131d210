"""Regression (C14): SAFE TO ERASE rests on cached bytes if an overlay was mounted with relative
paths.

One byte of the card changes below all caches. In the control, `lowerdir` has absolute paths.
"""

import subprocess

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


def test_verdict_covers_relative_layer(stack, directory):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    drive = stack.enter_context(mount_image(directory / "drive", "exfat"))
    prefix = write_random_file(drive.mount_point / "card/clip.mov", 2 * MIB).read_bytes()[:64]
    drive.remount()
    source, empty_layer = directory / "source", directory / "empty"
    source.mkdir()
    empty_layer.mkdir()
    layers = [drive.mount_point / "card", empty_layer]
    if not IS_CONTROL:
        layers = [path.relative_to(directory) for path in layers]
    option = "lowerdir=" + ":".join(map(str, layers))
    subprocess.run(["mount", "-toverlay", "-o", option, "none", source], cwd=directory, check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", source], check=True)
    link = client.run_command("put", source)["link"]
    drive.damage_content(prefix)
    outcome = client.try_command("verify", link, "--source", source)
    is_safe = outcome.output["safe_to_erase"]
    assert_no_bug(is_safe, f"safe_to_erase: {is_safe}; {describe_outcome(outcome)}")
