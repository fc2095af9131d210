"""The processes of `--on-complete` end after 10 minutes, and the next job's hook then runs.

The timeout is not configurable, so this takes 11 minutes. In the control, the shell replaces itself
with the blocked program, which does not ignore SIGTERM.
"""

import time
from functools import partial

import psutil
import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.programs import wait_until
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

HOOK_TIMEOUT_S = 600
MARGIN_S = 45
# The argument of `sleep` identifies the process. A shell defers a trap until its child has ended.
BLOCKED_COMMANDS = {"3601": "sleep 3601; true", "3602": "trap 'echo cleanup' TERM; sleep 3602"}


def is_sleep_running(argument):
    processes = psutil.process_iter(["cmdline"])
    return any(process.info["cmdline"] == ["sleep", argument] for process in processes)


@pytest.mark.slow
def test_completion_hook_ends_after_timeout(stack, directory):
    network = start_network(stack, directory)
    for argument, blocked_command in BLOCKED_COMMANDS.items():
        client = network.create_client(f"client{argument}", BALANCE)
        command = f"exec sleep {argument}" if IS_CONTROL else blocked_command
        marker_path = directory / f"announced{argument}"
        hook = f'if [ "$LARKSPUR_JOB_ID" = 1 ]; then {command}; else touch {marker_path}; fi'
        stack.enter_context(run_client_daemon(client, "--on-complete", hook))
        for name in ("first", "second"):
            card = write_clips(directory / f"{name}{argument}", "clip.mov")
            wait_for_state(client, add_job(client, card), "saved")
        wait_until(partial(is_sleep_running, argument), 30, "the first hook runs")
    time.sleep(HOOK_TIMEOUT_S + MARGIN_S)

    problems = []
    for argument, command in BLOCKED_COMMANDS.items():
        if is_sleep_running(argument):
            problems.append(f"`{command}` still runs")
        if not (directory / f"announced{argument}").exists():
            problems.append(f"no later hook has run after `{command}`")
    assert_no_bug(problems, f"after {HOOK_TIMEOUT_S + MARGIN_S} s: {problems}")
