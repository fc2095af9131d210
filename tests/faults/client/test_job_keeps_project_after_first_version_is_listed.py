"""A job loses its verdict when another upload with its link is edited or forgotten.

The job's project still has all of its files.

In the control, the other upload has other clips, and so another link.
"""

import pytest

from harness.cards import is_called_safe, run_both_checks, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.parametrize(
    "command", [("rm", "Original/A001.mov"), ("forget", "Original")], ids=["rm", "forget"]
)
def test_job_keeps_project_after_first_version_is_listed(stack, directory, command):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    source = write_clips(directory / "Day03", "A001.mov", "A002.mov")
    job_id = add_job(client, source, "--verify")
    require_condition(wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified")
    client.run_command("put", write_clips(directory / "B001", "B001.mov"), "--into", "Day03")
    other_source = write_clips(directory / "Other", "A001.mov", "C.mov") if IS_CONTROL else source
    client.run_command("put", other_source, "--name", "Original")

    client.run_command(*command)
    client.run_command("verify", "Day03/A001.mov", "--source", source / "A001.mov")
    assert_no_bug(not all(run_both_checks(client, job_id)), "Day03 has the clips")
    client.run_command("rm", "Day03/A001.mov")
    assert not is_called_safe(client, job_id)
