"""The main thread of the daemon examines no path on a card or on the drive of a copy.

Such a call stops all jobs and the pages while a share hangs. The control adds no job.
"""

import subprocess
from pathlib import Path

import pytest

from harness.cards import (
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.programs import wait_until
from harness.upload_queue import DaemonApi, add_job, list_jobs, run_client_daemon, wait_for_state


def run_jobs(client, drives):
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    cards = [write_camera_card(drives / name, "a.mov", 2 * MIB) for name in "ABC"]
    update = (cards[1], "--into", "Film", "--update", "--verify", "--copy-to", drives / "ssd")
    client.run_command("watch", "add", cards[2], "--into", "Watched", "--settle", "0s")
    _, job = api.call_method("add-job", path=str(cards[0]), copy_to=str(drives / "ssd"))
    wait_for_state(client, add_job(client, *update), "saved")
    write_camera_card(cards[1], "b.mov", MIB)
    add_job(client, *update)
    wait_until(
        lambda: [job["state"] for job in list_jobs(client).values()] == ["saved"] * 5,
        120,
        "all jobs are saved",
    )
    require_condition(api.check_job(job["job_id"])["safe_to_erase"], "the check passes")


@pytest.mark.slow
def test_daemon_main_thread_accesses_no_drive(stack, directory):
    client = start_devnet(stack, directory).client
    drives, trace_path = directory / "drives", directory / "trace"
    card = write_camera_card(drives / "D", "a.mov", 2 * MIB)
    job_id = add_job(client, card, "--copy-to", drives / "ssd", "--verify")
    client.run_command("queue", "pause", job_id)
    ejected_card = card.rename(drives / "ejected")
    daemon = stack.enter_context(run_client_daemon(client))
    # Without -f, strace follows only the main thread.
    command = ["strace", "-yqq", "-e", "trace=!close", "-o", trace_path, "-p", str(daemon.pid)]
    tracer = stack.enter_context(subprocess.Popen(command))
    stack.callback(tracer.terminate)
    status_path = Path(f"/proc/{daemon.pid}/status")
    wait_until(lambda: "TracerPid:\t0" not in status_path.read_text(), 30, "strace is attached")
    if not IS_CONTROL:
        client.run_command("queue", "resume", job_id)
        wait_for_state(client, job_id, "waiting")
        ejected_card.rename(card)
        run_jobs(client, drives)

    tracer.terminate()
    tracer.wait()
    lines = trace_path.read_text().splitlines()
    require_condition(lines, "the main thread is traced")
    calls = [line for line in lines if f'"{drives}' in line or f"<{drives}" in line]
    assert_no_bug(calls, f"{len(calls)} calls, such as {calls[:5]}")
