"""Regression: under `flock OUTPUT larkspur get`, each file on exFAT waits 0.5 s for its name.

In the control, flock(1) locks another directory.
"""

import subprocess
import time

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

FILE_COUNT = 40


def test_locked_directory_does_not_slow_get(stack, directory):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    for index in range(FILE_COUNT):
        write_random_file(directory / f"A001/frame{index:03}.dng", 1000)
    client.run_command("put", directory / "A001")
    drive = stack.enter_context(mount_image(directory / "drive", "exfat"))
    (output_directory := drive.mount_point / "copy").mkdir()
    command = client.build_command("get", "A001", output_directory, "--update")
    start_time = time.monotonic()
    subprocess.run(["flock", directory if IS_CONTROL else output_directory, *command], check=True)
    duration = time.monotonic() - start_time
    assert_no_bug(duration > 0.4 * FILE_COUNT, f"{FILE_COUNT} files took {duration:.1f} s")
