"""An I/O error in the scan of a copied card is no change of that card, and denies no later verdict.

The reader fails one `readdir` or `getattr` while a command examines the card. A new clip
beside that fault still denies the verdict. In the control, nothing fails.
"""

import errno
import multiprocessing

import pytest
from fusepy import FUSE, FuseOSError

from harness.cards import interrupt_after_copy, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.footage import MIB, write_random_file
from harness.fuse_drive import FILES_NAME, DriveOperations
from harness.programs import wait_until

FAULT_NAME = "fault"
FAILING_PATHS = {"readdir": "/A001/CLIPS", "getattr": "/A001/CLIPS/b.mov"}


class FailingOperations(DriveOperations):
    """Fails the operation that is named in the file FAULT_NAME."""

    def __call__(self, operation, path, *arguments):
        fault = self.directory / FAULT_NAME
        if fault.exists() and fault.read_text() == operation and path == FAILING_PATHS[operation]:
            raise FuseOSError(errno.EIO)
        return super().__call__(operation, path, *arguments)


@pytest.mark.slow
@pytest.mark.parametrize("has_new_clip", [False, True])
@pytest.mark.parametrize("operation", FAILING_PATHS)
def test_scan_error_marks_no_card_as_changed(stack, directory, operation, has_new_clip):
    client = start_devnet(stack, directory).client
    backing_directory, mount_point = directory / "backing", directory / "mount"
    mount_point.mkdir()
    for name in ("a.mov", "b.mov"):
        write_random_file(backing_directory / FILES_NAME / "A001/CLIPS" / name, 2 * MIB)
    server = multiprocessing.Process(
        target=FUSE,
        args=(FailingOperations(backing_directory), str(mount_point)),
        kwargs={"foreground": True, "nothreads": True, "attr_timeout": 0, "entry_timeout": 0},
    )
    server.start()
    stack.callback(server.terminate)
    wait_until(mount_point.is_mount, 60, "the drive is mounted")
    arguments = (mount_point / "A001", "--copy-to", directory / "ssd", "--verify", "--trust-cache")
    interrupt_after_copy(client, *arguments)

    if has_new_clip:
        write_random_file(backing_directory / FILES_NAME / "A001/SOUND/a.wav", 1000)
    (backing_directory / FAULT_NAME).write_text("" if IS_CONTROL else operation)
    first = client.try_command("put", *arguments)
    log_message(describe_outcome(first), first.output.get("error"))
    (backing_directory / FAULT_NAME).unlink()
    if first.output.get("safe_to_erase"):
        assert_no_bug(has_new_clip, "the card is safe to erase without its new clip")
        return
    (mount_point / "A001").rename(mount_point / "removed")

    outcome = client.try_command("put", *arguments)
    assert_no_bug(
        bool(outcome.output.get("safe_to_erase")) == has_new_clip, f"{outcome.output.get('error')}"
    )
