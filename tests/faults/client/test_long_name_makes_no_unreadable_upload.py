"""Regression: `put` saves an exFAT card with a name of over 255 bytes, and no file can be read.

exFAT and NTFS allow 255 characters. In the control, the name has 84 characters and
so 244 bytes; otherwise it has 94 characters and 274 bytes.
"""

import pytest

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB, write_random_file


@pytest.mark.parametrize("file_system", ["exfat", "ntfs"])
def test_long_name_makes_no_unreadable_upload(stack, directory, file_system):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    client = devnet.client
    long_name = "東京湾の夕日と貨物船" * (8 if IS_CONTROL else 9) + ".txt"
    other_card = write_random_file(directory / "B001/b1.mov").parent
    client.run_command("put", other_card, "--into", "Film/Day01", "--verify")
    with mount_image(directory / "drive", file_system) as drive:
        card = drive.mount_point / "A001"
        expected = write_random_file(card / "a1.mov", 3 * MIB).read_bytes()
        write_random_file(card / long_name)
        put = client.try_command("put", card, "--into", "Film/Day01")
    if put.exit_status != 0:
        log_message(f"put refused the card with {put.get_error_code()}")
        return

    clip_get = client.try_command("get", "Film/Day01/A001/a1.mov", directory / "a1.mov")
    project_get = client.try_command("get", "Film", directory / "Film")
    has_clip = clip_get.exit_status == 0 and (directory / "a1.mov").read_bytes() == expected
    has_other_card = (directory / "Film/Day01/B001/b1.mov").exists()
    assert_no_bug(
        not (has_clip and has_other_card),
        f"name of {len(long_name.encode())} bytes: put exits with 0, skipped "
        f"{put.output['skipped']}; "
        f"get of its sibling a1.mov: error {clip_get.get_error_code()}; get Film: error "
        f"{project_get.get_error_code()}, the verified card B001 restored: {has_other_card}",
    )
