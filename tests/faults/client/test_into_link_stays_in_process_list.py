"""`put --into=LINK` shows the project's link in the process list for the whole upload.

In the control, the option and the link are two arguments.
"""

import subprocess
import time
from pathlib import Path

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import build_command, wait_until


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


@pytest.mark.known_bug
def test_link_is_hidden_from_first_instruction(directory):
    """The process is delayed while it loads its libraries."""
    link, trace = "lark2" + "a" * 200, directory / "trace"
    tracer = ["strace", "-f", "-o", str(trace), "-e", "inject=openat:delay_enter=3s:when=1"]
    with subprocess.Popen([*tracer, *build_command("larkspur", "ls", link, "--help")]):
        wait_until(lambda: trace.exists() and "brk" in trace.read_text(), 60, "the process starts")
        command_line = Path(f"/proc/{trace.read_text().split()[0]}/cmdline").read_text()
    assert_no_bug(link in command_line, "/proc/PID/cmdline has the link")
