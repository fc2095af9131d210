"""An intact card stays SAFE TO ERASE when a damaged one is removed from its project.

Something else in the project was moved since the damage was found. The control omits that move.
"""

import pytest

from harness.cards import (
    run_both_checks,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_removal_of_damaged_card_spares_moved_card(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    cards = [write_camera_card(directory / name, "a.mov", 4 * MIB) for name in "AB"]
    _, chunks = save_card(client, cards[0], "Film")
    job_id, _ = save_card(client, cards[1], "Film")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Film/A").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    path = "Film/B" if IS_CONTROL else "Film/Day01/B"
    if not IS_CONTROL:
        client.run_command("mv", "Film/B", path)
    client.run_command("rm", "Film/A")
    verification = client.run_command("verify", path, "--source", cards[1])
    require_condition(verification["safe_to_erase"], "the card is verified")

    is_safe = all(run_both_checks(client, job_id))
    assert_no_bug(not is_safe, f"the intact card has safe_to_erase={is_safe}")
