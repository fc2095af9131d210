"""`get --update` of another link removes the staging directory of an interrupted `get`.

The output then has no mark of being incomplete, and the same command no longer resumes.
In the control, no other link is fetched.
"""

import signal

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_update_keeps_other_unfinished_get(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    client.run_command("put", write_random_file(directory / "A001/a1.mov", 40 * MIB).parent)
    client.run_command("put", write_random_file(directory / "Sound/s1.wav").parent)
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
        client.run_command("get", "Sound", output_directory, "--update")

    partial_bytes = count_partial_bytes()
    repeated = client.try_command("get", "A001", output_directory)
    assert_no_bug(
        repeated.exit_status != 0 or partial_bytes == 0,
        f"{partial_bytes // MIB} MiB of partial files remain; "
        f"the repeated get: {describe_outcome(repeated)}",
    )
