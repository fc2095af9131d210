"""A card with an equal listing stands in for the source during a part of its upload.

The drive returns that card's bytes for the first read of the clip's end. The control has one card.
"""

from fusepy import FUSE

from harness.cards import fetch_contents, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.faulty_disk import start_image_server
from harness.footage import MIB, write_random_file
from harness.fuse_drive import FILES_NAME, DriveOperations


class ExchangedDrive(DriveOperations):
    read_offsets = frozenset()

    def read(self, path, size, offset, handle):
        data = super().read(path, size, offset, handle)
        if IS_CONTROL or offset < 6 * MIB or offset in self.read_offsets:
            return data
        self.read_offsets |= {offset}
        return data[::-1]


def serve_drive(mount_point, backing_directory):
    FUSE(ExchangedDrive(backing_directory), str(mount_point), foreground=True, nothreads=True)


def test_upload_mixes_no_two_cards(stack, directory):
    client = start_devnet(stack, directory).client
    clip = write_random_file(directory / "backing" / FILES_NAME / "TAKE001.wav", 8 * MIB)
    reader = directory / "CARD"
    reader.mkdir()
    start_image_server(stack, serve_drive, reader, directory / "backing")
    outcome = client.try_command("put", reader)
    saved = fetch_contents(client, "CARD", directory / "output")
    assert_no_bug(
        saved - {clip.read_bytes()}, f"other bytes are listed; {describe_outcome(outcome)}"
    )
    assert outcome.get_error_code() == (None if IS_CONTROL else "source_changed")
