"""Regression: an interrupted `get Film DIR` does not resume once a card is added to Film.

--update then leaves the old staging directory, and --mhl records its partial files as originals.
In the control, no card is added.
"""

import signal

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_get_resumes_after_project_grows(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    write_random_file(directory / "A001/a1.mov", 40 * MIB)
    write_random_file(directory / "B001/b1.mov")
    client.run_command("put", directory / "A001", "--into", "Film/Day01")
    output_directory = directory / "edit"
    process = client.start_command("get", "Film", output_directory, "--mhl", "--bwlimit", "5M")

    def count_partial_bytes():
        paths = output_directory.glob(".larkspur-partial-*/*/*")
        return sum(path.stat().st_blocks * 512 for path in paths)

    wait_until(lambda: count_partial_bytes() >= 15 * MIB, 120, "15 MiB are fetched")
    process.send_signal(signal.SIGINT)
    process.communicate()
    require_condition(process.returncode != 0, "SIGINT has stopped get")
    if not IS_CONTROL:
        client.run_command("put", directory / "B001", "--into", "Film/Day02")

    repeated = client.try_command("get", "Film", output_directory, "--mhl")
    updated = client.try_command("get", "Film", output_directory, "--mhl", "--update")
    generations = sorted((output_directory / "ascmhl").glob("*.mhl"))
    entry_count = generations[-1].read_text().count(">.larkspur-partial-") if generations else 0
    left_bytes = count_partial_bytes()
    assert_no_bug(
        repeated.exit_status != 0 or (left_bytes > 0 and entry_count > 0),
        f"the repeated get: exit status {repeated.exit_status} ({repeated.get_error_code()}); "
        f"--update: exit status {updated.exit_status}, {left_bytes // MIB} MiB of partial files "
        f"left, "
        f"{entry_count} of them in the ASC MHL",
    )
