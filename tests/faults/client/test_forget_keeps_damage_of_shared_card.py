"""A damaged card is not SAFE TO ERASE again once the project that showed the damage is forgotten.

The card is in two projects, which share its chunks. The control forgets neither.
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
def test_forget_keeps_damage_of_shared_card(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "A", "a.mov", 4 * MIB)
    job_id, chunks = save_card(client, card, "Film")
    save_card(client, card, "Trailer")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Trailer").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    if not IS_CONTROL:
        client.run_command("forget", "Trailer")

    is_safe = is_called_safe(client, job_id)
    outcome = client.try_command("get", "Film/A", directory / "output", "--retry-for", "3s")
    assert_no_bug(
        is_safe and outcome.exit_status != 0,
        f"safe_to_erase={is_safe}; get: {describe_outcome(outcome)}",
    )
