"""A team's job is not SAFE TO ERASE once its card is out of the project.

The owner removes the member and then the member's card. The member's daemon can no longer read the
catalog. In the control, the member stays in the team.
"""

import pytest

from harness.cards import run_both_checks
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.team_network import TEAM, TEAM_NAME, Production, list_clip_paths
from harness.upload_queue import DaemonApi, add_job, run_client_daemon, wait_for_state


@pytest.mark.slow
def test_job_of_removed_member_follows_removal(stack, directory):
    production = Production(stack, directory, 5)
    member = production.add_member("member", "writer")
    stack.enter_context(run_client_daemon(member))
    job_id = add_job(member, production.write_card("A001"), "--into", "Film", "--verify", *TEAM)
    require_condition(wait_for_state(member, job_id, "saved")["safe_to_erase"], "it is verified")
    if not IS_CONTROL:
        production.owner.run_command("team", "remove", TEAM_NAME, member.get_account())
    production.owner.run_command("rm", "Film/A001", *TEAM)
    require_condition(not list_clip_paths(production.owner), "no project has the clip")

    api = DaemonApi(member.run_command("ui", "--no-browser")["url"])
    results = [api.check_job(job_id)["safe_to_erase"], *run_both_checks(member, job_id)]
    assert_no_bug(any(results), f"the checks give {results}")
