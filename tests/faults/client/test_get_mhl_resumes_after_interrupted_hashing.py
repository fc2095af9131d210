"""Regression: after SIGINT in the phase `hashing`, the same `get --mhl` fails with already_exists.

In the control, SIGINT arrives in the phase `fetching`.
"""

import contextlib
import os
import signal

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_get_mhl_resumes_after_interrupted_hashing(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    # The zeros need one chunk and no disk space, and make each phase last about a second.
    os.truncate(write_random_file(directory / "A001/clip.mov", MIB), 4096 * MIB)
    link = devnet.client.run_command("put", directory / "A001")["link"]
    output_directory = directory / "copy"
    arguments = ("get", link, output_directory, "--mhl")
    process = devnet.client.start_command(*arguments)

    def is_fetching():
        return any(output_directory.glob(".larkspur-partial-*"))

    def is_hashing():
        return (output_directory / "clip.mov").exists()

    wait_until(is_fetching if IS_CONTROL else is_hashing, 300, "get reaches the phase")
    if not IS_CONTROL:
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not is_fetching(), 0.3, "the staging directory is removed")
    process.send_signal(signal.SIGINT)
    process.communicate()
    require_condition(process.returncode != 0, "SIGINT has stopped get")
    outcome = devnet.client.try_command(*arguments)
    assert_no_bug(
        outcome.exit_status != 0,
        f"the repeated command: exit status {outcome.exit_status}, error "
        f"{outcome.get_error_code()}, "
        f"ascmhl exists: {(output_directory / 'ascmhl').exists()}",
    )
