"""A job is not SAFE TO ERASE after its card's removal.

The ledger answers, but no node does, so a check cannot compare the manifests. In the control,
the nodes answer.
"""

import pytest

from harness.cards import (
    is_called_safe,
    list_matching_paths,
    save_card,
    write_camera_card,
)
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.upload_queue import run_client_daemon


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
    is_safe = is_called_safe(client, job_id, "--retry-for", "3s")
    assert_no_bug(is_safe, f"safe_to_erase={is_safe}")
