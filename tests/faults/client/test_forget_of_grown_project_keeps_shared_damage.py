"""A damaged card loses SAFE TO ERASE also if the project that showed the damage is forgotten.

The card is in two projects. No daemon runs between `verify` and `forget`. The forgotten project
has received a later card; in the control, it has not.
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
def test_forget_of_grown_project_keeps_shared_damage(stack, directory):
    client = start_devnet(stack, directory).client
    card = write_camera_card(directory / "A", "a.mov", 4 * MIB)
    with run_client_daemon(client):
        job_id, chunks = save_card(client, card, "Film")
        save_card(client, card, "Trailer")
        if not IS_CONTROL:
            save_card(client, write_camera_card(directory / "B", "b.mov", MIB), "Trailer")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Trailer").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    client.run_command("forget", "Trailer")
    stack.enter_context(run_client_daemon(client))

    is_safe = is_called_safe(client, job_id)
    outcome = client.try_command("get", "Film/A", directory / "output", "--retry-for", "3s")
    assert_no_bug(
        is_safe and outcome.exit_status != 0,
        f"safe_to_erase={is_safe}; get: {describe_outcome(outcome)}",
    )
