"""A job is not safe to erase once `verify` has found its clip lost under the project's name.

`rclone copy` has sent the verified card again, which gave its large clip a new tail and new parity.
Those chunks are then lost. The chunks of the job's own link stay intact.

In the control, nothing is sent again, and the job's own chunks are lost.
"""

import time

import pytest

from harness.cards import is_called_safe, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_clips, write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.s3_requests import BUCKET, start_endpoint
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


def list_large_chunks(client):
    query = "SELECT address FROM saved_chunks WHERE size >= 600000"
    return {address for (address,) in execute_sql(client.home / "state.sqlite", query)}


@pytest.mark.slow
def test_damage_of_equal_object_withdraws_job_verdict(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_clips(directory / "CARD", "A001.mov")
    write_random_file(card / "A002.mov", 9 * MIB + 700_000)
    job_id = add_job(client, card, "--into", BUCKET, "--verify")
    require_condition(wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified")

    addresses = list_large_chunks(client)
    if not IS_CONTROL:
        start_endpoint(stack, client).run_tool("rclone", "copy", card, f"s3:{BUCKET}/CARD")
        addresses = list_large_chunks(client) - addresses
    require_condition(addresses, "the clip has new chunks")
    time.sleep(10)  # The standbys get their copies.
    corrupt_all_copies(directory, list(addresses))
    name = f"{BUCKET}/CARD"
    verification = client.try_command("verify", name, "--retry-for=5s")
    download = client.try_command("get", name, directory / "restored", "--retry-for=5s")
    require_condition(verification.exit_status != 0, "verify finds the damage")
    require_condition(download.exit_status != 0, "get fails")

    assert_no_bug(
        is_called_safe(client, job_id),
        f"the job is safe to erase; verify: {describe_outcome(verification)}"
        f" {verification.output.get('error')}; get: {describe_outcome(download)}"
        f" {download.output.get('error')}",
    )
