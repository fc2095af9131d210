"""The verdict of a job older than the latest 100 returns after its member's freeze has ended.

`queue list` stores the withdrawal for all jobs, but reviews cover only the latest 100. In the
control, the account is not frozen.
"""

import pytest

from harness.cards import describe_job
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.team_network import TEAM, Production
from harness.upload_queue import DaemonApi, add_job, list_jobs, run_client_daemon, wait_for_state

LISTED_JOB_COUNT = 100


@pytest.mark.slow
@pytest.mark.known_bug
def test_old_verdict_returns_after_unfreeze(stack, directory):
    production = Production(stack, directory, 5)
    member = production.add_member("member", "writer")
    production.network.run_command("deposit", member.get_account(), 1000, "--reference", "bank-2")

    def save_card(name):
        with run_client_daemon(member):
            job_id = add_job(
                member, production.write_card(name), "--into", "Film", "--verify", *TEAM
            )
            require_condition(
                wait_for_state(member, job_id, "saved")["safe_to_erase"], "it is verified"
            )
        return job_id

    old_job_id = save_card("A001")
    card = production.write_card("cancelled")
    for _ in range(LISTED_JOB_COUNT):
        member.run_command("queue", "cancel", add_job(member, card, *TEAM))
    new_job_id = save_card("A002")
    require_condition(old_job_id not in list_jobs(member), "only --all lists the first job")

    if not IS_CONTROL:
        production.network.run_command("freeze", member.get_account())
        list_jobs(member)
        production.network.run_command("unfreeze", member.get_account())
    with run_client_daemon(member):
        DaemonApi(member.run_command("ui", "--no-browser")["url"]).call_method("review-jobs")
        jobs = {job["job_id"]: job for job in member.run_command("queue", "list", "--all")["jobs"]}
    require_condition(jobs[new_job_id]["safe_to_erase"], "the recent job is safe to erase")
    assert_no_bug(not jobs[old_job_id]["safe_to_erase"], describe_job(jobs[old_job_id]))
