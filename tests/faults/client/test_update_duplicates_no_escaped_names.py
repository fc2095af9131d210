"""Regression: `get --update` on exfat-fuse fetches an existing directory again under an escaped
name.

The driver accepts a final dot, so `cp -r` and release 0.2.0 store such a name unchanged.
In the control, the name has no final dot.
"""

import shutil

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips


def test_update_duplicates_no_escaped_names(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    name = "Acme Inc" if IS_CONTROL else "Acme Inc."
    source = write_clips(directory / "Day01", f"{name}/a1.mov")
    devnet.client.run_command("put", source)
    drive = stack.enter_context(mount_image(directory / "drive", "exfat"))
    output_directory = shutil.copytree(source, drive.mount_point / "Day01")

    devnet.client.run_command("get", "Day01", output_directory, "--update")
    names = sorted(path.name for path in output_directory.iterdir())
    assert_no_bug(names != [name], f"after --update of a complete copy, it has {names}")
