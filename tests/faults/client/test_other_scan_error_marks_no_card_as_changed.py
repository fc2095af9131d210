"""A scan error other than EIO is no change of a copied card, and denies no later verdict.

The drive fails `readdir` with ESTALE or EUCLEAN while a command examines the card. In the control,
nothing fails.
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


class FailingOperations(DriveOperations):
    """Fails `readdir` with the error number that is named in the file FAULT_NAME."""

    def __call__(self, operation, path, *arguments):
        fault = self.directory / FAULT_NAME
        if (operation, path) == ("readdir", "/A001/CLIPS") and fault.exists():
            raise FuseOSError(getattr(errno, fault.read_text()))
        return super().__call__(operation, path, *arguments)


@pytest.mark.slow
@pytest.mark.parametrize("error_name", ["ESTALE", "EUCLEAN"])
def test_other_scan_error_marks_no_card_as_changed(stack, directory, error_name):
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

    if not IS_CONTROL:
        (backing_directory / FAULT_NAME).write_text(error_name)
    first = client.try_command("put", *arguments)
    log_message(describe_outcome(first), first.output.get("error"))
    (backing_directory / FAULT_NAME).unlink(missing_ok=True)
    if first.output.get("safe_to_erase"):
        return
    (mount_point / "A001").rename(mount_point / "removed")

    outcome = client.try_command("put", *arguments)
    assert_no_bug(not outcome.output.get("safe_to_erase"), f"{outcome.output.get('error')}")
