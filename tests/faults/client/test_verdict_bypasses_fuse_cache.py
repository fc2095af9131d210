"""`verify --source` rereads the device or denies the verdict, also through bindfs.

One byte of the card changes below all caches. In the control, the source is the card's own mount.
"""

import os
import subprocess

from harness.drive_image import mount_image
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file


def test_verdict_bypasses_fuse_cache(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    clip = write_random_file(drive.mount_point / "card/clip.mov", 2 * MIB)
    content = clip.read_bytes()
    with clip.open("rb") as file:
        os.fsync(file.fileno())
    source = clip.parent
    if not IS_CONTROL:
        source = directory / "card"
        source.mkdir()
        subprocess.run(["bindfs", clip.parent, source], check=True)
    link = client.run_command("put", source)["link"]
    drive.damage_content(content[:64])
    outcome = client.try_command("verify", link, "--source", source)
    if not IS_CONTROL:
        subprocess.run(["umount", source], check=True)
    device_content = subprocess.check_output(
        ["dd", f"if={clip}", "iflag=direct", "bs=1M", "status=none"]
    )
    require_condition(device_content != content, "the device differs from the upload")
    is_safe = bool(outcome.output.get("safe_to_erase"))
    assert_no_bug(
        is_safe,
        f"the device differs from the upload: {describe_outcome(outcome)}, safe_to_erase={is_safe}",
    )
