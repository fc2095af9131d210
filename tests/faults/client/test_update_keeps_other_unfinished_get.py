"""Regression: `get --update` of another link removes the staging directory of an interrupted `get`.

The output then has no mark of being incomplete, and the same command no longer resumes.
In the control, no other link is fetched.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file
from harness.interrupted_get import count_partial_bytes, start_and_interrupt_get


def test_update_keeps_other_unfinished_get(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    client.run_command("put", write_random_file(directory / "A001/a1.mov", 40 * MIB).parent)
    client.run_command("put", write_random_file(directory / "Sound/s1.wav").parent)
    output_directory = directory / "edit"
    start_and_interrupt_get(client, "A001", output_directory)
    if not IS_CONTROL:
        client.run_command("get", "Sound", output_directory, "--update")

    partial_bytes = count_partial_bytes(output_directory)
    repeated = client.try_command("get", "A001", output_directory)
    assert_no_bug(
        repeated.exit_status != 0 or partial_bytes == 0,
        f"{partial_bytes // MIB} MiB of partial files remain; "
        f"the repeated get: {describe_outcome(repeated)}",
    )
