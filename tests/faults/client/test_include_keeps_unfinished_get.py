"""Regression: `get --update --include` removes the staging directory of an interrupted `get` of all
files.

The output then has no mark of being incomplete, and the first command no longer resumes.
In the control, no selection is fetched in between.
"""

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file
from harness.interrupted_get import count_partial_bytes, start_and_interrupt_get


@pytest.mark.parametrize("options", [(), ("--update",)])
def test_include_keeps_unfinished_get(stack, directory, options):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    write_random_file(directory / "A001/a1.mov", 40 * MIB)
    client.run_command("put", write_random_file(directory / "A001/s1.wav").parent)
    output_directory = directory / "edit"
    start_and_interrupt_get(client, "A001", output_directory)
    if not IS_CONTROL:
        client.run_command("get", "A001", output_directory, "--include", "*.wav", *options)

    partial_bytes = count_partial_bytes(output_directory)
    repeated = client.try_command("get", "A001", output_directory)
    assert_no_bug(
        repeated.exit_status != 0 or partial_bytes == 0,
        f"{partial_bytes // MIB} MiB of partial files remain; "
        f"the repeated get: {describe_outcome(repeated)}",
    )
