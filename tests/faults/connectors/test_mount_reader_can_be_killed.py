"""Regression: while the nodes are down, a process that waits for the mount survives SIGINT and
SIGKILL.

A project directory has two cards, so the listing of the first is in another manifest chunk.
The readers are `ls` of that card, and `dd iflag=direct` of a clip. The control keeps the nodes up.
"""

import signal
import subprocess
import time
from pathlib import Path

from harness.connectors import run_mount, signal_nodes
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import (
    MIB,  # fmt: skip
    write_random_file,
)

KILL_TIMEOUT_S = 45


def get_process_state(process):
    if process.poll() is not None:
        return "exited"
    return "state " + Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()[0]


def test_mount_reader_can_be_killed(directory):
    mount_point = directory / "mount"
    with run_devnet(directory / "net", 5) as devnet:
        for index, name in enumerate(["A001", "A002"]):
            write_random_file(directory / name / "clip.mov", 3 * MIB, index)
            devnet.client.run_command("put", directory / name, "--into", "project")
        link = devnet.client.run_command("share", "project")["link"]
        with run_mount(devnet, link, mount_point, directory / "mount.log"):
            (mount_point / "A002/clip.mov").stat()
            if not IS_CONTROL:
                signal_nodes(devnet.list_nodes())
            commands = [
                ["ls", mount_point / "A001"],
                ["dd", f"if={mount_point}/A002/clip.mov", "of=/dev/null", "iflag=direct", "bs=1M"],
            ]
            processes = [subprocess.Popen(command) for command in commands]
            for signal_number in (signal.SIGINT, signal.SIGKILL):
                time.sleep(3)
                for process in processes:
                    process.send_signal(signal_number)
            deadline = time.monotonic() + KILL_TIMEOUT_S
            while time.monotonic() < deadline and any(item.poll() is None for item in processes):
                time.sleep(0.5)
            states = {process.args[0]: get_process_state(process) for process in processes}
    assert_no_bug(set(states.values()) != {"exited"}, f"{KILL_TIMEOUT_S} s after SIGKILL: {states}")
