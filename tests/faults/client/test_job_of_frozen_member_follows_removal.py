"""A job is not safe to erase after its card's removal, if the ledger refuses its frozen member.

The ledger answers each catalog read of that member with `account_frozen`. In the control, the
account is not frozen.
"""

import pytest

from harness.cards import run_both_checks
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.team_network import TEAM, Production
from harness.upload_queue import DaemonApi, add_job, run_client_daemon, wait_for_state


@pytest.mark.slow
def test_job_of_frozen_member_follows_removal(stack, directory):
    production = Production(stack, directory, 5)
    member = production.add_member("member", "writer")
    production.network.run_command("deposit", member.get_account(), 1000, "--reference", "bank-2")
    card = production.write_card("A001")
    with run_client_daemon(member):
        job_id = add_job(member, card, "--into", "Film", "--verify", *TEAM)
        require_condition(
            wait_for_state(member, job_id, "saved")["safe_to_erase"], "it is verified"
        )
    if not IS_CONTROL:
        production.network.run_command("freeze", member.get_account())
    production.owner.run_command("rm", "Film/A001", *TEAM)
    results = run_both_checks(member, job_id)
    with run_client_daemon(member):
        api = DaemonApi(member.run_command("ui", "--no-browser")["url"])
        results.append(api.check_job(job_id)["safe_to_erase"])
    assert_no_bug(any(results), f"the checks give {results}")
