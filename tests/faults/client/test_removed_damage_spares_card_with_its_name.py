"""An intact card stays SAFE TO ERASE when it gets the name of a damaged card that was removed.

In the control, it gets another name.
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
def test_removed_damage_spares_card_with_its_name(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    cards = [write_camera_card(directory / name, "a.mov", 4 * MIB) for name in "AB"]
    _, chunks = save_card(client, cards[0], "Film")
    job_id, _ = save_card(client, cards[1], "Film")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Film").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    client.run_command("rm", "Film/A")
    path = "Film/C" if IS_CONTROL else "Film/A"
    client.run_command("mv", "Film/B", path)

    is_safe = all(run_both_checks(client, job_id))
    outcome = client.try_command("get", path, directory / "output", "--retry-for", "3s")
    assert_no_bug(
        not is_safe and outcome.exit_status == 0,
        f"safe_to_erase={is_safe}; get: {describe_outcome(outcome)}",
    )
