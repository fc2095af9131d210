"""A job is not SAFE TO ERASE once `verify` has found its clip lost in the upload of another card.

That card has the same clip, and one more. In the control, `verify` checks both cards.
"""

import shutil

import pytest

from harness.cards import (
    is_called_safe,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_damage_reaches_other_card_with_the_clip(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "A", "a.mov")
    job_id, chunks = save_card(client, card, "Film")
    save_card(client, write_camera_card(shutil.copytree(card, directory / "B"), "b.mov"), "Film")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Film" if IS_CONTROL else "Film/B").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    assert_no_bug(is_called_safe(client, job_id), "the first card is safe to erase")
