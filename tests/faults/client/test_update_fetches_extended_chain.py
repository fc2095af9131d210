"""`get --update --mhl` follows a project whose card has gained a clip and an ASC MHL generation.

`put --update` replaces the project's chain file by the longer one.
In the control, the card has no history.
"""

import shutil

import pytest

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips


@pytest.mark.known_bug
def test_update_fetches_extended_chain(stack, directory):
    client = start_devnet(stack, directory).client
    copy = directory / "ssd/A001"
    for clip_name in ("a.mov", "b.mov"):
        card = write_clips(directory / "A001", clip_name)
        client.run_command("put", card, "--update", "--copy-to", copy.parent)
        if IS_CONTROL:
            shutil.rmtree(copy / "ascmhl")
        client.run_command("put", copy, "--update", "--into", "Film", "--verify")
        if clip_name == "a.mov":
            client.run_command("get", "Film", directory / "edit")

    outcome = client.try_command("get", "Film", directory / "edit", "--update", "--mhl")
    assert_no_bug(
        outcome.exit_status != 0, f"{describe_outcome(outcome)}: {outcome.output.get('failures')}"
    )
