"""Adding a card again lowers the limit of its unfinished job of 0.4.0 (in RELEASE_0_4_BIN).

In the control, this release has added the job.
"""

import pytest

from harness.cards import EarlierClient, start_devnet, wait_for_job, write_camera_card
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.upload_queue import add_job, run_client_daemon

MAX_TOTAL = 100


@pytest.mark.slow
def test_repeated_add_updates_job_of_release_0_4(stack, directory):
    network = start_devnet(stack, directory)
    client = Client(directory / "home")
    earlier = client if IS_CONTROL else EarlierClient(client.home)
    earlier.run_command("init", "--network", network.network_file)
    network.run_ledger_command("deposit", earlier.get_account(), 10**9, "--reference", "queue")
    arguments = (write_camera_card(directory / "A001", "a.mov"), "--into", "Film", "--verify")
    job_ids = [add_job(earlier, *arguments), add_job(client, *arguments, "--max-total", MAX_TOTAL)]
    with run_client_daemon(client):
        wait_for_job(client, job_ids[0], ("saved", "failed", "waiting"), 30)
    paid_amount = 10**9 - client.get_balance()
    assert_no_bug(
        job_ids[0] != job_ids[1] or paid_amount > MAX_TOTAL,
        f"jobs {job_ids}; paid {paid_amount} with --max-total {MAX_TOTAL}",
    )
