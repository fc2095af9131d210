"""A damaged card is not SAFE TO ERASE again because another card of its name was verified.

The card is in two projects, and one is found damaged. `put --update --verify` then adds another
card to its directory in the other project. In the control, that card has another name.
"""

import time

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
def test_update_of_other_card_keeps_shared_damage(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "first/CARD", "a.mov", 4 * MIB)
    job_id, chunks = save_card(client, card, "Film")
    save_card(client, card, "Trailer")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Trailer").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    require_condition(not is_called_safe(client, job_id), "the verdict is withdrawn")
    time.sleep(3)  # The time of a verdict is in whole seconds.
    other_name = "OTHER" if IS_CONTROL else "CARD"
    other_card = write_camera_card(directory / "second" / other_name, "b.mov", MIB)
    client.run_command("put", other_card, "--into", "Film", "--update", "--verify")

    is_safe = is_called_safe(client, job_id)
    outcome = client.try_command("get", "Film/CARD", directory / "output", "--retry-for", "3s")
    assert_no_bug(
        is_safe and outcome.exit_status != 0,
        f"safe_to_erase={is_safe}; get: {describe_outcome(outcome)}",
    )
