"""A queued job with `--max-total` can be resumed after the ledger has refused one of its payments.

During the upload the member loses the role `writer`, and then gets it back. No answer is lost,
and the ledger runs throughout. In the control, the job has no `--max-total`.
"""

from harness.fault_network import BALANCE
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.store_faults import try_wait_until
from harness.team_network import TEAM, TEAM_NAME, Production
from harness.upload_queue import add_job, list_jobs, run_client_daemon

CLIP_SIZE = 100 * MIB
UPLOAD_TIMEOUT_S = 50


def test_limited_job_continues_after_refused_payment(stack, directory):
    production = Production(stack, directory)
    member = production.add_member("member", "writer")
    clip = write_random_file(directory / "clip.mov", CLIP_SIZE)
    job_id = add_job(member, clip, *TEAM, *(() if IS_CONTROL else ("--max-total", BALANCE)))

    def set_role(role):
        production.owner.run_command("team", "add", TEAM_NAME, member.get_account(), "--role", role)

    def get_state():
        return list_jobs(member)[job_id]["state"]

    stack.enter_context(run_client_daemon(member, "--bwlimit", "8M"))
    wait_until(lambda: list_jobs(member)[job_id]["paid_amount"] > 0, 60, "the job has paid")
    set_role("reader")
    wait_until(lambda: get_state() == "failed", 30, "the ledger refuses a payment")
    set_role("writer")
    member.run_command("queue", "resume", job_id)

    is_saved = try_wait_until(lambda: get_state() == "saved", UPLOAD_TIMEOUT_S)
    job = list_jobs(member)[job_id]
    assert_no_bug(not is_saved, f"the resumed job is {job['state']}, with the error {job['error']}")
