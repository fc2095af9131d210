"""A `get` that completes all files of an interrupted one removes the staging area.

The second command has one more --include. In the control, both commands have both patterns.
"""

import signal

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_wider_include_removes_staging_area(stack, directory):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    card = write_random_file(directory / "card/clip.mov", 8 * MIB).parent
    write_random_file(card / "clip.wav", 1000)
    link = client.run_command("put", card)["link"]
    copy = directory / "copy"
    narrow_arguments = ("get", link, copy, "--include", "*.mov")
    wide_arguments = (*narrow_arguments, "--include", "*.wav")
    arguments = wide_arguments if IS_CONTROL else narrow_arguments
    process = client.start_command(*arguments, "--bwlimit", "1M")
    wait_until(lambda: list(copy.glob(".larkspur-partial*/*/*")), 60, "a partial file exists")
    process.send_signal(signal.SIGINT)
    process.communicate()
    require_condition(not (copy / "clip.mov").exists(), "the first get is unfinished")

    client.run_command(*wide_arguments)
    names = sorted(path.name for path in copy.iterdir())
    outcome = client.try_command("verify", link, "--source", copy)
    assert_no_bug(
        names != ["clip.mov", "clip.wav"],
        f"the output has {names}; verify --source: {describe_outcome(outcome)}",
    )
