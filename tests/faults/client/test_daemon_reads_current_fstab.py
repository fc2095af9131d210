"""A running daemon knows the mount points that were added to /etc/fstab after its first job.

In the control, the daemon is restarted after the change of /etc/fstab.
"""

from contextlib import ExitStack

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.programs import run_tool, wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state


def start_daemon_and_add_mount_point(stack, directory, client, mount_point):
    """Runs one ordinary job, and then lists the unmounted `mount_point` in a private /etc/fstab."""
    fstab_path = directory / "fstab"
    fstab_path.write_text("")
    run_tool("mount", "--bind", fstab_path, "/etc/fstab")
    daemon_stack = stack.enter_context(ExitStack())
    daemon_stack.enter_context(run_client_daemon(client))
    first_card = write_clips(directory / "first_card", "CLIPS/first.mov")
    # Cameras create empty directories.
    (first_card / "THMBNL").mkdir()
    wait_for_state(client, add_job(client, first_card, "--verify"), "saved")
    mount_point.mkdir(parents=True)
    fstab_path.write_text(f"LABEL=NEW_DRIVE {mount_point} exfat noauto,user 0 0\n")
    if IS_CONTROL:
        daemon_stack.close()
        daemon_stack.enter_context(run_client_daemon(client))


def wait_for_settled_job(client, *arguments):
    """Returns the job once it has ended or waits, or {} if `queue add` refuses it."""
    outcome = client.try_command("queue", "add", *arguments)
    if outcome.exit_status != 0:
        return {}

    def find_settled_job():
        job = list_jobs(client)[str(outcome.output["job_id"])]
        return job if job["state"] in ("saved", "failed", "waiting") else None

    return wait_until(find_settled_job, 120, "the job ends or waits")


@pytest.mark.known_bug
def test_unmounted_card_denies_verdict_of_job(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    source = write_clips(directory / "day2", "sound/take1.wav")
    start_daemon_and_add_mount_point(stack, directory, client, source / "card_b")
    job = wait_for_settled_job(client, source, "--verify")
    outcome = client.try_command("put", source, "--verify")
    require_condition(
        outcome.get_error_code() == "source_unreadable", f"`put --verify` denies it: {outcome}"
    )
    assert_no_bug(
        job.get("safe_to_erase"),
        f"the job is {job.get('state')} with safe_to_erase={job.get('safe_to_erase')}, while "
        f"`put --verify` says: {outcome.output['error']['message']}",
    )


@pytest.mark.known_bug
def test_job_copies_nothing_below_absent_drive(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    mount_point = directory / "srv/shuttle"
    start_daemon_and_add_mount_point(stack, directory, client, mount_point)
    card = write_clips(directory / "second_card", "CLIPS/second.mov")
    outcome = client.try_command("put", card, "--copy-to", mount_point)
    require_condition(outcome.get_error_code() == "not_found", f"`put` refuses it: {outcome}")
    job = wait_for_settled_job(client, card, "--copy-to", mount_point)
    copied_paths = [str(path.relative_to(mount_point)) for path in mount_point.rglob("*.mov")]
    assert_no_bug(
        copied_paths,
        f"the job is {job.get('state')}, and has written {copied_paths} to the bare mount point",
    )
