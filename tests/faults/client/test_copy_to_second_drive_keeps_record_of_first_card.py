"""Two cards with equal clip names are copied to two drives that share a mount point."""

from contextlib import ExitStack
from pathlib import Path

from harness.cards import fetch_contents, mount_volume, start_devnet, unmount_volume
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file


def test_copy_to_second_drive_keeps_record_of_first_card(stack: ExitStack, directory: Path) -> None:
    client = start_devnet(stack, directory).client
    reader, drive = directory / "CARD", directory / "SSD"
    arguments = ("put", reader, "--copy-to", drive, "--into", "Film", "--verify")
    first_clip = write_random_file(directory / "card1/C0001.mov", 200_000).read_bytes()
    write_random_file(directory / "card2" / ("C0002.mov" if IS_CONTROL else "C0001.mov"), 300_000)

    # The first card is copied, and its upload stays unfinished.
    mount_volume(directory / "card1", reader)
    mount_volume(directory / "drive1", drive)
    first = client.try_command(*arguments, "--max-total", 1)
    require_condition(first.exit_status != 0 and (drive / "CARD").exists(), f"{first}")
    for mount_point, volume in ((reader, "card2"), (drive, "drive2")):
        unmount_volume(mount_point)
        mount_volume(directory / volume, mount_point)
    client.run_command(*arguments)

    unmount_volume(reader)
    unmount_volume(drive)
    mount_volume(directory / "drive1", drive)
    resumed = client.try_command(*arguments)
    saved = fetch_contents(client, "Film", directory / "output")
    assert_no_bug(
        first_clip not in saved,
        f"first card saved: {first_clip in saved}; its resume has {describe_outcome(resumed)}: "
        f"{resumed.output.get('error')}",
    )
