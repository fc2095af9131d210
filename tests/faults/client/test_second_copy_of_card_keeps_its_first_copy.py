"""The upload of a card resumes from its first copy after another command has made a second one.

Both commands are interrupted after "can be removed". The card and the second drive then leave. In
the control, there is no second command.
"""

from harness.cards import interrupt_after_copy, mount_volume, start_devnet, unmount_volume
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


def test_second_copy_of_card_keeps_its_first_copy(stack, directory):
    client = start_devnet(stack, directory).client
    card, raid, shuttle = directory / "media/A001", directory / "raid", directory / "shuttle"
    mount_volume(directory / "card-volume", card)
    mount_volume(directory / "shuttle-volume", shuttle)
    write_random_file(card / "clip.mov", 4 * MIB)
    interrupt_after_copy(client, card, "--copy-to", raid, "--verify")
    if not IS_CONTROL:
        interrupt_after_copy(client, card, "--copy-to", shuttle, "--verify")
    unmount_volume(card)
    unmount_volume(shuttle)

    outcome = client.try_command("put", card, "--copy-to", raid, "--verify")
    assert_no_bug(
        outcome.exit_status != 0,
        f"the first command, repeated with its intact copy, gives {describe_outcome(outcome)}: "
        f"{outcome.output.get('error')}",
    )
