"""Regression: `put '[Day01]' --verify` saves the directory Day01 instead, and exits with 0.

In the control, the argument is './[Day01]'.
"""

import os

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import write_random_file


def test_bracketed_source_path_is_literal(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    write_random_file(directory / "drive/[Day01]/original.mov")
    write_random_file(directory / "drive/Day01/proxy.mov")
    os.chdir(directory / "drive")
    argument = "./[Day01]" if IS_CONTROL else "[Day01]"
    outcome = devnet.client.try_command("put", argument, "--verify")
    if outcome.exit_status != 0:
        log_message(f"put refused {argument!r} with {outcome.get_error_code()}")
        return
    entries = devnet.client.run_command("ls", outcome.output["link"])["entries"]
    paths = [entry["path"] for entry in entries]
    assert_no_bug(
        paths != ["original.mov"],
        f"put {argument!r} --verify: exit status 0, "
        f"safe_to_erase={outcome.output['safe_to_erase']}; "
        f"the upload has {paths}, expected ['original.mov']",
    )
