"""Regression: `put` saves an exFAT card that lists one name twice, and `get` refuses the upload.

In the control, the directory entry is not duplicated.
"""

import subprocess
from pathlib import Path

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.footage import write_random_file

ENTRY_SIZE = 32
# A file entry, a stream entry and one name entry.
ENTRY_SET_SIZE = 3 * ENTRY_SIZE


def find_entry_set(image, name):
    return image.index(b"\xc1\x00" + name.encode("utf-16-le")) - 2 * ENTRY_SIZE


def test_duplicate_name_makes_no_unreadable_upload(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    with mount_image(directory / "drive", "exfat") as drive:
        card = drive.mount_point / "A001"
        for name in ("C0001.MP4", "C0002.MP4", "C0003.MP4"):
            write_random_file(card / name)
        if not IS_CONTROL:
            subprocess.run(["umount", drive.mount_point], check=True)
            with Path(drive.mount_command[-2]).open("r+b") as device:
                image = device.read()
                offset = find_entry_set(image, "C0001.MP4")
                device.seek(find_entry_set(image, "C0002.MP4"))
                device.write(image[offset : offset + ENTRY_SET_SIZE])
            subprocess.run(drive.mount_command, check=True, capture_output=True)
        require_condition((card / "C0003.MP4").read_bytes(), "C0003.MP4 is readable")
        put = devnet.client.try_command("put", card)
    if put.exit_status != 0:
        log_message(f"put refused the card with {put.get_error_code()}")
        return
    get = devnet.client.try_command("get", put.output["link"], directory / "copy")
    names = sorted(path.name for path in (directory / "copy").glob("*.MP4"))
    assert_no_bug(
        "C0003.MP4" not in names,
        f"put exits with 0; get: error {get.get_error_code()}, restored {names}",
    )
