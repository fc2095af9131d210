"""A job is not SAFE TO ERASE once the daemon has read the record of its card's removal.

The ledger answers, but no node does, so the review cannot compare the manifests. In the control,
the nodes answer.
"""

import pytest

from harness.cards import list_matching_paths, save_card, write_camera_card
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.upload_queue import DaemonApi, list_jobs, run_client_daemon


@pytest.mark.slow
def test_job_follows_removal_during_node_outage(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    with run_client_daemon(client):
        job_id, _ = save_card(client, write_camera_card(directory / "A001", "a.mov"), "Film")
    client.run_command("rm", "Film/A001")
    require_condition(not list_matching_paths(client, "*.mov"), "no project has the clip")
    if not IS_CONTROL:
        network.stop_nodes()

    stack.enter_context(run_client_daemon(client))
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    reviews = [api.call_method("review-jobs") for _ in range(2)]
    job = list_jobs(client)[job_id]
    assert_no_bug(
        job["safe_to_erase"],
        f"safe_to_erase={job['safe_to_erase']}, warnings={job['warnings']}; review: {reviews[-1]}",
    )
