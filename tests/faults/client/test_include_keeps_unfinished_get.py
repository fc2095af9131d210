"""`get --update --include` removes the staging directory of an interrupted `get` of all files.

The output then has no mark of being incomplete, and the first command no longer resumes.
In the control, no selection is fetched in between.
"""

import signal

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


@pytest.mark.parametrize("options", [(), ("--update",)])
def test_include_keeps_unfinished_get(stack, directory, options):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    write_random_file(directory / "A001/a1.mov", 40 * MIB)
    client.run_command("put", write_random_file(directory / "A001/s1.wav").parent)
    output_directory = directory / "edit"

    def count_partial_bytes():
        paths = output_directory.glob(".larkspur-partial-*/*/*")
        return sum(path.stat().st_blocks * 512 for path in paths)

    process = client.start_command("get", "A001", output_directory, "--bwlimit", "5M")
    wait_until(lambda: count_partial_bytes() >= 10 * MIB, 120, "10 MiB are fetched")
    process.send_signal(signal.SIGINT)
    process.communicate()
    require_condition(process.returncode != 0, "SIGINT has stopped get")
    if not IS_CONTROL:
        client.run_command("get", "A001", output_directory, "--include", "*.wav", *options)

    partial_bytes = count_partial_bytes()
    repeated = client.try_command("get", "A001", output_directory)
    assert_no_bug(
        repeated.exit_status != 0 or partial_bytes == 0,
        f"{partial_bytes // MIB} MiB of partial files remain; "
        f"the repeated get: {describe_outcome(repeated)}",
    )
