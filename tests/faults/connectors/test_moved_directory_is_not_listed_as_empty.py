"""A program inside a mounted directory that has been moved gets its files, or an error.

In the control, another directory is moved.
"""

import subprocess

from harness.connectors import run_server
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.programs import wait_until

CLIP_NAMES = ["A001.mov", "A002.mov"]


def test_moved_directory_is_not_listed_as_empty(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    for day in ("Day1", "Day2"):
        card = write_clips(directory / day / "CARD_A", *CLIP_NAMES)
        client.run_command("put", card, "--into", f"Harbour/{day}")
    mount_point = directory / "footage"
    command = client.build_command("mount", "Harbour", mount_point)
    stack.enter_context(run_server(command, directory / "mount.log"))
    wait_until(mount_point.is_mount, 60, "the project is mounted")
    copy = directory / "copy"
    shell = subprocess.Popen(
        ["sh", "-c", 'read line; cp -r . "$0"', copy],
        cwd=mount_point / "Day1/CARD_A",
        stdin=subprocess.PIPE,
    )
    stack.callback(shell.kill)

    client.run_command("mv", "Harbour/Day2" if IS_CONTROL else "Harbour/Day1", "Harbour/Monday")
    wait_until(
        lambda: mount_point / "Monday" in mount_point.iterdir(), 60, "the mount shows the move"
    )
    shell.communicate(b"\n", timeout=60)
    names = sorted(path.name for path in copy.iterdir()) if copy.exists() else []
    assert_no_bug(
        shell.returncode == 0 and names != CLIP_NAMES,
        f"`cp -r .` in the card's directory has status {shell.returncode}, and copies {names}",
    )
