"""A damaged card below an overlay is not safe to erase if the path of its layer is detached.

The overlay has xino=on, and its first file is in a visible layer. In the control, it has xino=off.
"""

import subprocess

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


def test_verdict_distrusts_second_hidden_layer(stack, directory):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    clip = write_random_file(drive.mount_point / "card/clip.mov", 2 * MIB)
    write_random_file(directory / "notes/a.txt", 100)
    drive.remount()
    script = """mkdir lower source; bindfs "$0" lower
        mount -t overlay -o "lowerdir=$PWD/notes:$PWD/lower,xino=$1" none source
        umount --lazy lower"""
    xino = "off" if IS_CONTROL else "on"
    subprocess.run(["sh", "-ec", script, clip.parent, xino], cwd=directory, check=True)
    stack.callback(subprocess.run, ["umount", directory / "source"])
    link = client.run_command("put", directory / "source")["link"]
    drive.damage_content(clip.read_bytes()[:64])
    outcome = client.try_command("verify", link, "--source", directory / "source")
    assert_no_bug(outcome.output["safe_to_erase"], f"verify --source: {describe_outcome(outcome)}")
