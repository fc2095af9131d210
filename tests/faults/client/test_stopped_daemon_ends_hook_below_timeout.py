"""A daemon that stops kills the processes of its hook, also those that `timeout` has started.

`timeout` creates a process group. In the control, it has `--foreground`, and creates none.
"""

import time

from harness.cards import start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until
from harness.upload_queue import add_job, run_client_daemon

SLEEP_DURATION_S = 8


def test_stopped_daemon_ends_hook_below_timeout(stack, directory):
    client = start_devnet(stack, directory).client
    start_marker, end_marker = directory / "start", directory / "end"
    script = f"touch {start_marker}; sleep {SLEEP_DURATION_S}; touch {end_marker}"
    option = "--foreground" if IS_CONTROL else ""
    hook = f"timeout {option} 1h sh -c '{script}' || echo failed"
    with run_client_daemon(client, "--on-complete", hook):
        add_job(client, write_camera_card(directory / "A001", "a.mov"))
        wait_until(start_marker.exists, 60, "the hook runs")
    time.sleep(SLEEP_DURATION_S + 2)
    assert_no_bug(end_marker.exists(), f"the hook has outlived the daemon: {end_marker.exists()}")
