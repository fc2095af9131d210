"""A project that `repair` has made intact does not become DAMAGED again when it gets a card.

One card is added between the failed `verify` and the repair. The control omits that addition.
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


def get_verdict(client):
    return (client.run_command("ls")["entries"][0]["verdict"] or {}).get("result")


@pytest.mark.slow
def test_repaired_project_stays_undamaged(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [write_camera_card(directory / name, "a.mov", 3 * MIB) for name in "ABC"]
    stack.enter_context(run_client_daemon(client))
    job_id = add_job(client, cards[0], "--into", "Film", "--verify")
    wait_for_state(client, job_id, "saved")
    corrupt_all_copies(directory, list_full_chunks(client.home)[:1])
    client.try_command("verify", "Film")
    require_condition(get_verdict(client) == "damaged", "verify has found the damage")
    if not IS_CONTROL:
        client.run_command("put", cards[1], "--into", "Film")
    client.run_command("repair", "Film")
    client.run_command("verify", "Film")
    require_condition(get_verdict(client) != "damaged", "the repair has cleared the verdict")

    client.run_command("put", cards[2], "--into", "Film")
    verdict, is_safe = get_verdict(client), all(run_both_checks(client, job_id))
    client.run_command("get", "Film", directory / "output")
    assert_no_bug(
        verdict == "damaged" or not is_safe,
        f"get works; ls has the verdict {verdict}; the first job has safe_to_erase={is_safe}",
    )
