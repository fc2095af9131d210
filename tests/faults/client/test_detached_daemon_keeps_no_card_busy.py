"""A card can be unmounted after its job, also if the daemon was started from a directory on it.

In the control, `ui` runs in another directory.
"""

import subprocess

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.programs import run_tool
from harness.upload_queue import wait_for_state


@pytest.mark.known_bug
def test_card_is_unmounted_after_job(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    card = directory / "CARD_A"
    card.mkdir()
    run_tool("mount", "-t", "tmpfs", "card", card)
    write_clips(card, "CLIPS/A001.mov")
    add_command = client.build_command("queue", "add", ".", "--verify")
    subprocess.run(add_command, cwd=card, check=True)
    # `queue add` advises this command if no daemon runs.
    ui_command = client.build_command("ui", "--no-browser")
    subprocess.run(ui_command, cwd=directory if IS_CONTROL else card, check=True)
    stack.callback(client.try_command, "daemon", "stop")
    job = wait_for_state(client, "1", "saved")

    unmount = subprocess.run(["umount", card], capture_output=True, text=True)
    assert_no_bug(
        unmount.returncode != 0,
        f"after a job with safe_to_erase={job['safe_to_erase']}, umount ends with status "
        f"{unmount.returncode} {unmount.stderr.rpartition(':')[2].strip()}",
    )
