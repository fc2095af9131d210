"""`--copy-to` refuses an unmounted drive, also if its mount point is not empty.

The home has seen the drive mounted there. While it is absent, a `get` to that drive, or a file
manager, leaves an entry in the bare mount point. In the control, the mount point stays empty.
"""

import pytest

from harness.cards import mount_volume, start_devnet, unmount_volume
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


@pytest.mark.parametrize("stray_entry", ["get_output", "system_file"])
def test_copy_refuses_absent_drive_with_stray_entry(stack, directory, stray_entry):
    client = start_devnet(stack, directory).client
    volume, mount_point = directory / "volume", directory / "shuttle"
    first_card = write_random_file(directory / "A001/clip.mov", MIB).parent
    second_card = write_random_file(directory / "A002/clip.mov", MIB).parent
    mount_volume(volume, mount_point)
    client.run_command("put", first_card, "--copy-to", mount_point / "Day02")
    unmount_volume(mount_point)

    if not IS_CONTROL and stray_entry == "get_output":
        client.try_command("get", "A001", mount_point / "Review")
    elif not IS_CONTROL:
        write_random_file(mount_point / ".DS_Store", 100)
    outcome = client.try_command("put", second_card, "--copy-to", mount_point / "Day02", "--verify")

    mount_volume(volume, mount_point)
    is_on_drive = (mount_point / "Day02/A002/clip.mov").exists()
    is_verified = any(copy["is_verified"] for copy in outcome.output.get("copies", []))
    assert_no_bug(
        is_verified and not is_on_drive,
        f"{describe_outcome(outcome)}, safe_to_erase={outcome.output.get('safe_to_erase')}, "
        f"{is_verified=}; with the drive mounted again, {is_on_drive=}",
    )
