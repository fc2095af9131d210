"""A job that is cancelled while the ledger is down pays nothing when the ledger returns.

In the control, the cancellation precedes the outage.
"""

import time

import pytest

from harness.cards import add_slow_job
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until
from harness.upload_queue import run_client_daemon, wait_for_state

# The job needs its next batch within this time, and the call of one minute outlasts it.
OUTAGE_DURATION_S = 20


def cancel_job(client, job_id):
    client.run_command("queue", "cancel", job_id)
    wait_for_state(client, job_id, "cancelled")


@pytest.mark.slow
def test_cancelled_job_pays_nothing_after_short_outage(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    stack.enter_context(run_client_daemon(client, "--bwlimit", "8M"))
    job_id = add_slow_job(client, directory)
    wait_until(lambda: network.count_payments() > 100, 120, "the job pays for later batches")
    if IS_CONTROL:
        cancel_job(client, job_id)
        time.sleep(3)
    network.stop_ledgers()
    time.sleep(OUTAGE_DURATION_S)
    if not IS_CONTROL:
        cancel_job(client, job_id)
    earlier_count = network.count_payments()
    network.start_ledgers()
    time.sleep(20)
    later_count = network.count_payments() - earlier_count
    assert_no_bug(later_count > 0, f"{later_count} chunks were paid after the cancellation")
