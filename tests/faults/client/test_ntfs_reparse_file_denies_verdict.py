"""Regression: SAFE TO ERASE for an NTFS drive whose clip was saved as a dangling symbolic link.

ntfs-3g shows a file with a reparse tag that it does not know, here that of a cloud-synchronized
file, as a link to 'unsupported reparse tag 0x...'. In the control, the clip has no tag.
"""

import os
import struct
import subprocess

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import (
    IS_CONTROL,
    BrokenPromiseError,
    assert_no_bug,
    log_message,
    require_condition,
)
from harness.footage import MIB, write_random_file

IO_REPARSE_TAG_CLOUD_6 = 0x9000601A


def test_ntfs_reparse_file_denies_verdict(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    with mount_image(directory / "drive", "ntfs") as drive:
        card = drive.mount_point / "Day02"
        write_random_file(card / "a1.mov")
        expected = write_random_file(card / "a2.mov", 3 * MIB).read_bytes()
        if not IS_CONTROL:
            reparse_data = struct.pack("<IHH", IO_REPARSE_TAG_CLOUD_6, 16, 0) + bytes(16)
            os.setxattr(card / "a2.mov", "system.ntfs_reparse_data", reparse_data)
        drive.remount()
        stored = subprocess.check_output(["ntfscat", "--force", drive.image_path, "Day02/a2.mov"])
        require_condition(stored == expected, "the bytes of a2.mov are on the drive")
        put = devnet.client.try_command("put", card, "--verify")
    if not put.output["safe_to_erase"] or put.output["skipped"]:
        log_message(f"error {put.get_error_code()}, skipped {put.output.get('skipped')}")
        return
    devnet.client.run_command("get", put.output["link"], directory / "copy")
    path = directory / "copy/a2.mov"
    if path.is_symlink():
        raise BrokenPromiseError(
            f"SAFE TO ERASE with nothing skipped; a2.mov returns as a link to '{path.readlink()}'"
        )
    assert_no_bug(path.read_bytes() != expected, "SAFE TO ERASE; a2.mov returns as a regular file")
