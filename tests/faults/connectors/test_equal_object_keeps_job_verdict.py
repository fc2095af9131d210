"""`rclone copy` of a verified card to its own path leaves the checks of its job passing.

rclone sends each clip again, because S3 shows its time in whole seconds and no MD5 digest. The
endpoint records that as a removal, so the job says that files "have been removed".

In the control, rclone copies to another path.
"""

from harness.cards import run_both_checks, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.s3_requests import BUCKET, start_endpoint
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


def test_equal_object_keeps_job_verdict(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_clips(directory / "CARD", "A001.mov", "A002.mov")
    job_id = add_job(client, card, "--into", BUCKET, "--verify")
    require_condition(wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified")

    path = "OTHER" if IS_CONTROL else "CARD"
    start_endpoint(stack, client).run_tool("rclone", "copy", card, f"s3:{BUCKET}/{path}")
    client.run_command("verify", f"{BUCKET}/CARD", "--source", card)
    assert_no_bug(not all(run_both_checks(client, job_id)), "`verify` says SAFE TO ERASE")
