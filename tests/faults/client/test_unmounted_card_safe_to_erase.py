"""`put --verify` denies SAFE TO ERASE for an unmounted card, or at least names its directory.

In the control, the card is mounted.
"""

import subprocess

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_unmounted_card_safe_to_erase(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    shoot = write_random_file(directory / "shoot/A/a1.mov").parents[1]
    card = write_random_file(directory / "card/b1.mov").parent
    mount_point = shoot / "cards/B"
    mount_point.mkdir(parents=True)
    if IS_CONTROL:
        subprocess.run(["mount", "--bind", card, mount_point], check=True)
    process = subprocess.run(
        client.build_command("put", shoot, "--verify"), capture_output=True, text=True
    )
    text = process.stdout + process.stderr
    is_safe = process.returncode == 0 and "SAFE TO ERASE" in text
    is_saved = "b1.mov" in str(client.run_command("find", "b1.mov"))
    is_named = "cards/B" in text
    assert_no_bug(
        is_safe and not is_saved and not is_named,
        f"SAFE TO ERASE: {is_safe}; the card's clip is saved: {is_saved}; cards/B is named: "
        f"{is_named}",
    )


@pytest.mark.known_bug
def test_lone_empty_mount_point_denies_verdict(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    shoot = write_random_file(directory / "shoot/A/a1.mov").parents[1]
    (shoot / "cards/B").mkdir(parents=True)
    if IS_CONTROL:
        write_random_file(shoot / "cards/B/b1.mov")
    is_safe = client.try_command("put", shoot, "--verify").output["safe_to_erase"]
    is_saved = "b1.mov" in str(client.run_command("find", "b1.mov"))
    assert_no_bug(is_safe and not is_saved, f"safe_to_erase: {is_safe}; b1.mov saved: {is_saved}")
