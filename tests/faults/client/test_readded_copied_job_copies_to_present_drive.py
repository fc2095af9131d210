"""`queue add --copy-to` reports a verified copy only if the present drive has one.

A copied job awaits its upload turn. Another drive replaces the first, and the card is added again
for a second copy. In the control, the daemon is restarted after that.
"""

from harness.cards import (
    BANDWIDTH_LIMIT,
    ENDED_STATES,
    add_slow_job,
    describe_job,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_job,
    wait_for_scan,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


def test_readded_copied_job_copies_to_present_drive(stack, directory):
    client = start_devnet(stack, directory).client
    card = write_camera_card(directory / "A001", "a.mov")
    drive = directory / "SSD"
    mount_volume(directory / "first_drive", drive)
    slow_job_id = add_slow_job(client, directory)
    daemon = stack.enter_context(run_client_daemon(client, "--bwlimit", BANDWIDTH_LIMIT))
    arguments = (card, "--copy-to", drive, "--verify")
    first_id = add_job(client, *arguments)
    wait_until(lambda: list_jobs(client)[first_id]["is_copied"], 60, "the card is copied")
    unmount_volume(drive)
    mount_volume(directory / "second_drive", drive)
    stack.callback(unmount_volume, drive)
    job_id = add_job(client, *arguments)
    if IS_CONTROL:
        daemon.stop()
        daemon.start()
    wait_for_scan(client, job_id)
    client.run_command("queue", "cancel", slow_job_id)
    job = wait_for_job(client, job_id, ENDED_STATES, 60)
    names = sorted(path.name for path in drive.iterdir())
    assert_no_bug(
        job["is_copied"] and not any(drive.rglob("a.mov")),
        f"the second drive has {names}; copies={job['copies']}; {describe_job(job)}",
    )
