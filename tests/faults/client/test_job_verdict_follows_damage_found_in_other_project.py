"""A job is not SAFE TO ERASE once `verify` has found the very chunks of its card lost.

One card is saved into two projects, which share its chunks. `verify --source` checks it in the
second. In the control, it checks it in both.
"""

import pytest

from harness.cards import (
    fetch_contents,
    is_called_safe,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.slow
def test_job_verdict_follows_damage_found_in_other_project(stack, directory):
    client = start_devnet(stack, directory).client
    card = write_camera_card(directory / "A001", "a.mov", 8 * MIB)
    stack.enter_context(run_client_daemon(client))
    jobs = [
        wait_for_state(client, add_job(client, card, "--into", project, "--verify"), "saved")
        for project in ("Film", "Trailer")
    ]
    corrupt_all_copies(directory, list_full_chunks(client.home)[:4])
    for project in ("Film", "Trailer") if IS_CONTROL else ("Trailer",):
        outcome = client.try_command("verify", f"{project}/A001", "--source", card)
        require_condition(outcome.exit_status != 0, "verify has found the damage")

    verdicts = [is_called_safe(client, job["job_id"]) for job in jobs]
    contents = fetch_contents(client, "Film", directory / "output")
    is_saved = next(card.rglob("a.mov")).read_bytes() in contents
    assert_no_bug(
        any(verdicts) and not is_saved,
        f"safe_to_erase: {verdicts}; get works: {is_saved}",
    )
