"""Regression: on exFAT through exfat-fuse, `take 1:2.mov` fails instead of becoming `take
1%3A2.mov`.

In the control, the name has no forbidden byte.
"""

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_exfat_fuse_gets_escaped_names(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    write_random_file(directory / "A001" / ("take 1-2.mov" if IS_CONTROL else "take 1:2.mov"))
    devnet.client.run_command("put", directory / "A001")
    with mount_image(directory / "drive", "exfat") as drive:
        outcome = devnet.client.try_command("get", "A001", drive.mount_point / "A001")
        names = [path.name for path in drive.mount_point.glob("A001/*.mov")]
    assert_no_bug(
        not names,
        f"exit status {outcome.exit_status}, error {outcome.get_error_code()}, restored {names}",
    )
