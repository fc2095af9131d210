"""A job adds its card to the project that it was queued for, also after a `rename`.

A job stores its project's id only when a run ends. In the control, the project keeps its name.
"""

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.known_bug
def test_job_follows_renamed_project(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", BALANCE)
    client.run_command("put", write_clips(directory / "A", "clip.mov"), "--into", "Film")
    job_id = add_job(client, write_clips(directory / "B", "clip.mov"), "--into", "Film")
    if not IS_CONTROL:
        client.run_command("rename", "Film", "Movie")
    with run_client_daemon(client):
        wait_for_state(client, job_id, "saved")
    names = [entry["name"] for entry in client.run_command("ls")["entries"]]
    assert_no_bug(len(names) != 1, f"ls lists {names}")
