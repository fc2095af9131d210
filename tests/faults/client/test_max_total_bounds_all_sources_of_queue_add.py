"""`queue add A B C --max-total X` spends at most X, as `put A B C --max-total X` does.

In the control, `put` gets the same arguments.
"""

from harness.cards import ENDED_STATES, start_devnet, wait_for_job
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.upload_queue import list_jobs, run_client_daemon


def test_max_total_bounds_all_sources_of_queue_add(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [write_random_file(directory / name / "clip.mov", 5 * MIB).parent for name in "ABC"]
    max_total = client.run_command("put", cards[0], "--dry-run")["estimated_amount"] * 3 // 2
    initial_balance = client.get_balance()
    if IS_CONTROL:
        client.try_command("put", *cards, "--max-total", max_total)
    else:
        client.try_command("queue", "add", *cards, "--max-total", max_total)
        with run_client_daemon(client):
            for job_id in list_jobs(client):
                wait_for_job(client, job_id, ENDED_STATES, 40)
    spent_amount = initial_balance - client.get_balance()
    assert_no_bug(spent_amount > max_total, f"{spent_amount=} with --max-total {max_total}")
