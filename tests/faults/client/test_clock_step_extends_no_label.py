"""Regression: SAFE TO ERASE returned, or lasted longer, when the wall clock was set back.

An hour passes by the monotonic clock, and none by the wall clock. In the control, a minute does.
"""

import subprocess

import pytest

from harness.cards import read_job, save_card, start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_clock_step_extends_no_label(stack, directory):
    client = start_devnet(stack, directory).client
    with run_client_daemon(client):
        job_id, _ = save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    require_condition(read_job(client, job_id)["safe_to_erase"], "the job has ended as safe")

    elapsed_s = "60" if IS_CONTROL else "3600"
    launcher = ["unshare", "--time", "--fork", "--monotonic", elapsed_s, "--boottime", elapsed_s]
    text = subprocess.check_output([*launcher, *client.build_command("queue", "list")], text=True)
    assert_no_bug(("SAFE TO ERASE until" in text) != IS_CONTROL, text)
