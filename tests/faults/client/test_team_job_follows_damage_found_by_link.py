"""A team's job is not SAFE TO ERASE once `verify LINK` in its home has found the card damaged.

A link needs no --team. In the control, `verify` has it.
"""

import pytest

from harness.cards import is_called_safe
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.slow
def test_team_job_follows_damage_found_by_link(stack, directory):
    owner = Production(stack, directory, 5).owner
    card = write_random_file(directory / "A001/a.mov", 8 * MIB).parent
    stack.enter_context(run_client_daemon(owner))
    job_id = add_job(owner, card, "--into", "Film", "--verify", *TEAM)
    job = wait_for_state(owner, job_id, "saved")
    require_condition(job["safe_to_erase"], "it is verified")
    addresses = [
        address
        for path in (owner.home / "state.sqlite", *owner.home.glob("teams/*.sqlite"))
        for (address,) in execute_sql(path, "SELECT address FROM saved_chunks WHERE size = ?", MIB)
    ]
    corrupt_all_copies(directory, addresses)
    options = ("--retry-for", "5s", *(TEAM if IS_CONTROL else ()))
    result = owner.try_command("verify", job["link"], *options).output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    fetch = owner.try_command("get", job["link"], directory / "output", *options)
    require_condition(fetch.exit_status != 0, "the clip is lost")

    is_safe = is_called_safe(owner, job_id)
    verdicts = [entry["verdict"] for entry in owner.run_command("ls", *TEAM)["entries"]]
    assert_no_bug(is_safe, f"safe_to_erase={is_safe}; ls has {verdicts}")
