"""`put --update --verify` that stores a lost clip again and verifies it ends the verdict "damaged".

The directory also has the clip of another card. In the control, it has not.
"""

import pytest

from harness.cards import (
    run_both_checks,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.slow
def test_verified_update_clears_its_damage(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "first/CARD", "a.mov", 4 * MIB)
    # This upload has the clip's first data chunk, but not its parity.
    (directory / "prefix").write_bytes(next(card.rglob("a.mov")).read_bytes()[:MIB])
    client.run_command("put", directory / "prefix")
    chunks = list_full_chunks(client.home)
    job_id = add_job(client, card, "--into", "Film", "--verify")
    wait_for_state(client, job_id, "saved")
    if not IS_CONTROL:
        other_card = write_camera_card(directory / "second/CARD", "b.mov")
        client.run_command("put", other_card, "--into", "Film", "--update")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Film").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    output = client.run_command("put", card, "--into", "Film", "--update", "--verify")
    require_condition(output["safe_to_erase"], "the card is verified")

    is_safe = all(run_both_checks(client, job_id))
    entries = client.run_command("ls")["entries"]
    verdict = next(entry["verdict"] for entry in entries if entry["name"] == "Film")
    assert_no_bug(not is_safe, f"safe_to_erase={is_safe}; ls has {verdict}")
