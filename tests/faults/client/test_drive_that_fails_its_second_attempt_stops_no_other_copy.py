"""A drive that fails while a damaged file is rewritten stops neither other copies nor the upload.

The drive stores the first version of a clip wrongly, and refuses the second with EIO. In the
control, it refuses the first one already.
"""

import errno
import os

from fusepy import FUSE, FuseOSError

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.faulty_disk import start_image_server
from harness.footage import MIB, write_random_file
from harness.fuse_drive import FILES_NAME, DriveOperations


class FailingDrive(DriveOperations):
    creation_count = 1 if IS_CONTROL else 0

    def create(self, path, mode):
        self.creation_count += path.endswith("A001.mov")
        return super().create(path, mode)

    def write(self, path, data, offset, handle):
        if path.endswith("A001.mov") and self.creation_count > 1:
            raise FuseOSError(errno.EIO)
        return os.pwrite(handle, bytes(len(data)) if path.endswith("A001.mov") else data, offset)


def serve_failing_drive(mount_point, backing_directory):
    FUSE(
        FailingDrive(backing_directory),
        str(mount_point),
        foreground=True,
        nothreads=True,
        big_writes=True,
    )


def test_drive_that_fails_its_second_attempt_stops_no_other_copy(stack, directory):
    client = start_devnet(stack, directory).client
    card, drive = directory / "CARD_A", directory / "failing"
    for name in ("A001.mov", "A002.mov", "A003.mov"):
        write_random_file(card / name, 8 * MIB)
    drive.mkdir()
    (directory / "backing" / FILES_NAME).mkdir(parents=True)
    start_image_server(stack, serve_failing_drive, drive, directory / "backing")

    outcome = client.try_command("put", card, "--copy-to", directory / "raid", "--copy-to", drive)
    require_condition(outcome.exit_status != 0, "the failing drive fails the command")
    is_verified = outcome.output["copies"][0]["is_verified"]
    assert_no_bug(
        not is_verified or "link" not in outcome.output,
        f"{describe_outcome(outcome)}; the intact drive has {is_verified=} and the entries "
        f"{sorted(path.name for path in (directory / 'raid/CARD_A').iterdir())}; "
        f"has_link={'link' in outcome.output}",
    )
