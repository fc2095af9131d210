"""A card that was repaired and verified stays SAFE TO ERASE when another card's `mv` is undone.

In the control, the `mv` follows the repair.
"""

import pytest

from harness.cards import (
    run_both_checks,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_undo_restores_no_repaired_damage(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    cards = [write_camera_card(directory / name, "a.mov", 4 * MIB) for name in "AB"]
    _, chunks = save_card(client, cards[0], "Film")
    save_card(client, cards[1], "Film")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Film").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    if not IS_CONTROL:
        client.run_command("mv", "Film/B", "Film/C")
    job_id, _ = save_card(client, cards[0], "Film")
    require_condition(client.run_command("verify", "Film")["result"] == "intact", "it is repaired")
    if IS_CONTROL:
        client.run_command("mv", "Film/B", "Film/C")
    client.run_command("undo", "Film")

    is_safe = all(run_both_checks(client, job_id))
    outcome = client.try_command("get", "Film/A", directory / "output", "--retry-for", "3s")
    assert_no_bug(
        not is_safe and outcome.exit_status == 0,
        f"safe_to_erase={is_safe}; get: {describe_outcome(outcome)}",
    )
