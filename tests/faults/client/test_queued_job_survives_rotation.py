"""Regression: a queued job fails if the ledger has adopted a secret that its home has as pending.

A copy of the home completes the rotation, which prolongs that state. In the control, it does not.
"""

import shutil

import pytest

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


@pytest.mark.slow
def test_queued_job_survives_rotation(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    network.stop_ledgers()
    outcome = client.try_command("key", "rotate", "--retry-for", "1s")
    require_condition(outcome.exit_status == 75, "the rotation is pending")
    network.start_proxied_ledger()
    if not IS_CONTROL:
        Client(shutil.copytree(client.home, directory / "copy")).run_command("key", "rotate")
    job_id = add_job(client, write_random_file(directory / "clip", 1000))
    with run_client_daemon(client):
        states = ("waiting", "saved", "failed")
        wait_until(lambda: list_jobs(client)[job_id]["state"] in states, 60, "its first run ends")
    job = list_jobs(client)[job_id]
    assert_no_bug(job["state"] == "failed", f"the job is {job['state']}: {job['error']}")
