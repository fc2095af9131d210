"""A decayed clip is not safe to erase if the directory with its hash list cannot be listed.

The drive fails `readdir` of the source's parent with EIO. In the control, nothing fails.
"""

import errno
import hashlib
import multiprocessing

import pytest
from fusepy import FUSE, FuseOSError

from harness.cards import invert_byte, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.fuse_drive import FILES_NAME, DriveOperations
from harness.programs import wait_until


class FailingOperations(DriveOperations):
    def __call__(self, operation, path, *arguments):
        if (operation, path) == ("readdir", "/A001") and not IS_CONTROL:
            raise FuseOSError(errno.EIO)
        return super().__call__(operation, path, *arguments)


@pytest.mark.slow
def test_unlistable_parent_denies_verdict(stack, directory):
    client = start_devnet(stack, directory).client
    backing_directory, mount_point = directory / "backing", directory / "mount"
    mount_point.mkdir()
    card = backing_directory / FILES_NAME / "A001"
    clip = write_random_file(card / "Clips/a.mov", 100_000)
    (card / "A001.mhl").write_text(
        "<hashlist version='1.1'><hash><file>Clips/a.mov</file><size>100000</size>"
        f"<md5>{hashlib.md5(clip.read_bytes()).hexdigest()}</md5></hash></hashlist>"
    )
    invert_byte(clip, 500)
    server = multiprocessing.Process(
        target=FUSE,
        args=(FailingOperations(backing_directory), str(mount_point)),
        kwargs={"foreground": True, "nothreads": True, "attr_timeout": 0, "entry_timeout": 0},
    )
    server.start()
    stack.callback(server.terminate)
    wait_until(mount_point.is_mount, 60, "the drive is mounted")

    outcome = client.try_command("put", mount_point / "A001/Clips", "--verify", "--trust-cache")
    assert_no_bug(outcome.output.get("safe_to_erase"), describe_outcome(outcome))
