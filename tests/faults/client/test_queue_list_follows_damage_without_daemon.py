"""`queue list` shows no damaged card as SAFE TO ERASE while no daemon has reviewed its job.

In the control, no chunk is damaged.
"""

from harness.cards import describe_job, save_card, start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies
from harness.upload_queue import list_jobs, run_client_daemon


def test_queue_list_follows_damage_without_daemon(stack, directory):
    client = start_devnet(stack, directory).client
    with run_client_daemon(client):
        job_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov", MIB), "Film")
    corrupt_all_copies(directory, [] if IS_CONTROL else chunks)
    result = client.try_command("verify", "Film").output["result"]
    require_condition(IS_CONTROL or result == "damaged", "verify has found the damage")

    job = list_jobs(client)[job_id]
    assert_no_bug(job["safe_to_erase"] != IS_CONTROL, describe_job(job))
