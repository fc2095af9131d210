"""The check of a job older than the latest 100 passes after its member's freeze has ended.

A check has failed during the freeze. In the control, the account is not frozen.
"""

import pytest

from harness.cards import check_job, run_both_checks
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.team_network import TEAM, Production
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state

LISTED_JOB_COUNT = 100


@pytest.mark.slow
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
        require_condition(not check_job(member, old_job_id), "the ledger refuses the check")
        production.network.run_command("unfreeze", member.get_account())
    require_condition(check_job(member, new_job_id), "the recent job is safe to erase")
    assert_no_bug(not all(run_both_checks(member, old_job_id)), "the checks of the old job")
