"""`rclone copy` of a verified card to its own path leaves the checks of its job passing.

It takes one clip above 8 MiB, or one empty file. The endpoint records those as removals.

In the control, the further file is small, but not empty.
"""

import pytest

from harness.cards import run_both_checks, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_clips, write_random_file
from harness.s3_requests import BUCKET, start_endpoint
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.parametrize("size", [20 * MIB + 1234, 0], ids=["large", "empty"])
def test_equal_large_object_keeps_job_verdict(stack, directory, size):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_clips(directory / "CARD", "A001.mov")
    write_random_file(card / "A002.mov", 2 * MIB + 1234 if IS_CONTROL else size)
    job_id = add_job(client, card, "--into", BUCKET, "--verify")
    require_condition(wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified")

    start_endpoint(stack, client).run_tool("rclone", "copy", card, f"s3:{BUCKET}/CARD")
    client.run_command("verify", f"{BUCKET}/CARD", "--source", card)
    assert_no_bug(not all(run_both_checks(client, job_id)), "`verify` says SAFE TO ERASE")
