"""A broken ASC MHL history denies no verdict of a directory below it that it does not name.

The history of a drive lacks its chain file, and a card is added later. In the control, it has it.
"""

import pytest

from harness.cards import start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


@pytest.mark.slow
def test_broken_history_above_spares_unlisted_card(stack, directory):
    client = start_devnet(stack, directory).client
    drive = directory / "drive"
    client.run_command("put", write_camera_card(directory / "A001", "a.mov", 300_000))
    client.run_command("get", "A001", drive, "--mhl")
    if not IS_CONTROL:
        (drive / "ascmhl/ascmhl_chain.xml").unlink()
    card = write_camera_card(drive / "Other/Day09/B007", "b.mov", 300_000)

    outcome = client.try_command("put", card, "--verify")
    assert_no_bug(outcome.exit_status != 0, describe_outcome(outcome))
