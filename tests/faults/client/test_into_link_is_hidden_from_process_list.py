"""Regression: `put --into=LINK` shows the project's link in the process list for the whole upload.

In the control, the option and the link are two arguments.
"""

import subprocess
import time
from pathlib import Path

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def test_into_link_is_hidden_from_process_list(stack, directory):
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


def test_link_is_hidden_from_first_instruction(stack, directory):
    """A process list shows only what an execve has passed, and strace records all of that."""
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    clip, trace = write_random_file(directory / "a1.mov"), directory / "trace"
    link = client.run_command("put", clip, "--into", "Film")["link"]
    tracer = ["strace", "-f", "-v", "-s", "65536", "-o", str(trace), "-e", "trace=execve"]
    for path, *arguments in [
        ("/a1.mov", "get", "-", directory / "copy.mov"),
        ("/a1.mov", "cat", "-"),
        *(("", name, "-") for name in ("ls", "share", "verify", "repair", "receipts")),
        ("/Day02", "put", clip, "--into", "-"),
        ("", "rename", "-", "Feature"),
        ("", "forget", "-"),
    ]:
        command = [*tracer, *client.build_command(*arguments)]
        subprocess.run(command, input=f"{link}{path}\n".encode(), check=True, capture_output=True)
        require_condition(f'"{arguments[0]}"' in trace.read_text(), "the trace has the arguments")
        assert_no_bug(link in trace.read_text(), f"an execve of {arguments[0]} has the link")
    assert (directory / "copy.mov").read_bytes() == clip.read_bytes()
    (entry,) = client.run_command("ls", "--forgotten")["entries"]
    assert (entry["name"], entry["bytes"]) == ("Feature", 2 * clip.stat().st_size)
