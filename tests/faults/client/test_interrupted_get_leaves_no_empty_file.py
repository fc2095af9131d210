"""Regression: Ctrl-C of a `get` to exFAT leaves an empty file under the final name of a frame.

The signal arrives while the files get their names. In the control, the drive has ext4.
"""

import signal

import pytest

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

ATTEMPT_COUNT = 25
FILE_COUNT = 100


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_get_leaves_no_empty_file(stack, directory, signal_number):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    for index in range(FILE_COUNT):
        write_random_file(directory / f"A001/frame{index:03}.dng", 1000)
    devnet.client.run_command("put", directory / "A001")
    drive = stack.enter_context(mount_image(directory / "drive", "ext4" if IS_CONTROL else "exfat"))

    def interrupt_get(output_directory):
        """Returns the names of the empty frames."""
        process = devnet.client.start_command("get", "A001", output_directory)
        wait_until(lambda: any(output_directory.glob("*.dng")), 60, "a frame has its name", 0.002)
        process.send_signal(signal_number)
        process.communicate()
        return [path.name for path in output_directory.glob("*.dng") if path.stat().st_size == 0]

    for index in range(ATTEMPT_COUNT):
        if empty_names := interrupt_get(drive.mount_point / f"copy{index}"):
            break
    assert_no_bug(empty_names, f"empty frames after interruption {index + 1}: {empty_names}")
