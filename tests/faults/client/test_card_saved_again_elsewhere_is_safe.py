"""A damaged card that is saved again and verified, as its job advises, is SAFE TO ERASE.

The new job goes into another project. In the control, it goes into the same.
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
def test_card_saved_again_elsewhere_is_safe(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "A", "a.mov", 4 * MIB)
    corrupt_all_copies(directory, save_card(client, card, "Film")[1])
    result = client.try_command("verify", "Film").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    project = "Film" if IS_CONTROL else "Rescue"
    job_id, _ = save_card(client, card, project)
    verification = client.run_command("verify", f"{project}/A", "--source", card)
    require_condition(verification["safe_to_erase"], "the card is verified")

    is_safe = all(run_both_checks(client, job_id))
    assert_no_bug(not is_safe, f"the new job has safe_to_erase={is_safe}")
