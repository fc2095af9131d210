"""`queue list --all` shows no SAFE TO ERASE for a removed card, however many jobs have ended since.

`queue list` shows only the latest 100 ended jobs, which a watch adds in a day. Here the later jobs
are cancelled ones. In the control, there are 90 of them.
"""

import pytest

from harness.cards import (
    is_called_safe,
    list_matching_paths,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.upload_queue import add_job, run_client_daemon

LATER_JOB_COUNT = 90 if IS_CONTROL else 100


@pytest.mark.slow
def test_old_job_follows_removal(stack, directory):
    client = start_devnet(stack, directory).client
    with run_client_daemon(client):
        job_id, _ = save_card(client, write_camera_card(directory / "A001", "a.mov"), "Film")
    other_file = write_random_file(directory / "other.wav")
    for _ in range(LATER_JOB_COUNT):
        client.run_command("queue", "cancel", add_job(client, other_file))

    def is_safe_to_erase():
        jobs = client.run_command("queue", "list", "--all")["jobs"]
        return next(job["safe_to_erase"] for job in jobs if job["job_id"] == job_id)

    require_condition(is_safe_to_erase(), "it is verified")
    client.run_command("rm", "Film/A001")
    require_condition(not list_matching_paths(client, "*.mov"), "no project has the clip")

    stack.enter_context(run_client_daemon(client))
    assert_no_bug(is_called_safe(client, job_id), f"safe_to_erase={is_safe_to_erase()}")
