"""A read error on a copied card is no change of that card, and denies no later verdict.

The card has no change times, so the resumed command reads it. In the control, no read fails.
"""

from harness.cards import interrupt_after_copy, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file
from harness.fuse_drive import mount_drive

CLIP_SIZE = 4 * MIB


def test_read_error_marks_no_card_as_changed(stack, directory):
    client = start_devnet(stack, directory).client
    drive = stack.enter_context(mount_drive(directory / "reader"))
    card = write_random_file(drive.mount_point / "A001/a.mov", CLIP_SIZE).parent
    arguments = (card, "--copy-to", directory / "ssd", "--verify", "--trust-cache")
    interrupt_after_copy(client, *arguments)
    with drive.fail_reads(2 * CLIP_SIZE if IS_CONTROL else CLIP_SIZE // 2):
        client.try_command("put", card, "--dry-run")
    card.rename(drive.mount_point / "removed")

    outcome = client.try_command("put", *arguments)
    assert_no_bug(not outcome.output.get("safe_to_erase"), describe_outcome(outcome))
