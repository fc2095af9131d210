"""A damaged card is not SAFE TO ERASE again after `rm` and `undo`.

While it is removed, `verify` finds the rest of its project intact. The control omits that `verify`.
"""

import pytest

from harness.cards import (
    is_called_safe,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_undo_keeps_damage_of_removed_card(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    cards = [write_camera_card(directory / name, "a.mov", 4 * MIB) for name in "AB"]
    job_id, chunks = save_card(client, cards[0], "Film")
    save_card(client, cards[1], "Film")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Film").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    client.run_command("rm", "Film/A")
    if not IS_CONTROL:
        client.run_command("verify", "Film")
    client.run_command("undo", "Film")

    is_safe = is_called_safe(client, job_id)
    outcome = client.try_command("get", "Film/A", directory / "output", "--retry-for", "3s")
    assert_no_bug(
        is_safe and outcome.exit_status != 0,
        f"safe_to_erase={is_safe}; get: {describe_outcome(outcome)}",
    )
