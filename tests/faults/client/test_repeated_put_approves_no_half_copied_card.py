"""The command that was killed while it copied a card does not end with an earlier card's verdict.

The first card is copied, and its upload is interrupted. The same command is killed while it copies
the second, which is then not mounted, as after a reboot. In the control, it is mounted.
"""

import subprocess

from harness.cards import (
    interrupt_after_copy,
    list_matching_paths,
    mount_volume,
    start_devnet,
    unmount_volume,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.programs import wait_until


def test_repeated_put_approves_no_half_copied_card(stack, directory):
    client = start_devnet(stack, directory).client
    reader, drive = directory / "CARD", directory / "ssd"
    arguments = (reader, "--update", "--copy-to", drive, "--into", "Film", "--verify")
    mount_volume(write_camera_card(directory / "first", "first.mov"), reader)
    interrupt_after_copy(client, *arguments)
    unmount_volume(reader)
    mount_volume(write_camera_card(directory / "second", "second.mov", 100 * MIB), reader)
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    with client.start_command("put", *arguments) as process:
        wait_until(lambda: any(drive.glob(".larkspur-partial-*")), 60, "the copy starts", 0.002)
        process.kill()
    require_condition(not any((drive / "CARD").rglob("second.mov")), "the copy is unfinished")
    if not IS_CONTROL:
        unmount_volume(reader)
    result = subprocess.run(client.build_command("put", *arguments), capture_output=True, text=True)
    paths = list_matching_paths(client, "*.mov")
    states = [(entry["name"], entry["state"]) for entry in client.run_command("ls")["entries"]]
    verdicts = [line for line in result.stdout.splitlines() if "SAFE TO ERASE" in line]
    assert_no_bug(
        result.returncode == 0 and not any(path.endswith("second.mov") for path in paths),
        f"status {result.returncode}; {verdicts}; saved: {paths}; ls: {states}",
    )
