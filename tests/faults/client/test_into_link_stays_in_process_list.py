"""`put --into=LINK` shows the project's link in the process list for the whole upload.

In the control, the option and the link are two arguments.
"""

import time
from pathlib import Path

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def test_into_link_stays_in_process_list(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    link = client.run_command("put", write_random_file(directory / "a1.mov"), "--into", "Film")[
        "link"
    ]
    options = ("--into", f"{link}/Day02") if IS_CONTROL else (f"--into={link}/Day02",)
    clip = write_random_file(directory / "b1.mov", 30 * MIB)
    process = client.start_command("put", clip, *options, "--bwlimit", "1M")
    time.sleep(3)
    command_line = Path(f"/proc/{process.pid}/cmdline").read_text()
    require_condition(process.poll() is None, "put is still running")
    process.terminate()
    process.communicate()
    assert_no_bug(
        link in command_line, f"after 3 s, /proc/PID/cmdline has the link: {link in command_line}"
    )
