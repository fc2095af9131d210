"""A job whose cost is below its `--max-total` is saved after a restart during a ledger outage.

In the control, the daemon is restarted while the ledger answers.
"""

import time

from harness.cards import ENDED_STATES, describe_job, wait_for_job
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


def test_unsent_payments_use_no_max_total(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    card = write_random_file(directory / "A001/clip.mov", 200 * MIB).parent
    cost = client.run_command("put", card, "--dry-run")["estimated_amount"]
    max_total = cost * 105 // 100
    job_id = add_job(client, card, "--max-total", max_total)
    with run_client_daemon(client, "--bwlimit", "20M"):
        wait_until(lambda: client.get_balance() < BALANCE, 60, "a payment", 0.05)
        if not IS_CONTROL:
            network.ledgers[0].kill()
        time.sleep(2 if IS_CONTROL else 10)
    require_condition(
        list_jobs(client)[job_id]["state"] not in ENDED_STATES, "the job is unfinished"
    )
    if not IS_CONTROL:
        network.ledgers[0].start()
        wait_until(
            lambda: client.try_command("wallet", "balance").exit_status == 0, 60, "the ledger"
        )

    with run_client_daemon(client):
        job = wait_for_job(client, job_id, ENDED_STATES, 120)
    spent_amount = BALANCE - client.get_balance()
    assert_no_bug(
        job["state"] == "failed" and job["error"]["code"] == "spending_limit",
        f"the card costs {cost}, --max-total is {max_total}, {spent_amount=}; {describe_job(job)}",
    )
