"""`put --verify` denies SAFE TO ERASE for an unmounted card, or at least names its directory.

In the control, the card is mounted.
"""

import subprocess

import pytest

from harness.drive_image import OTHER_USER_ID, mount_image
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import run_json_command


def test_unmounted_card_is_named_by_verdict(stack, directory):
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


def test_marked_mount_point_denies_verdict(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    scripts = [
        "chattr +i B",
        "chmod 0 B",
        f"chown {OTHER_USER_ID} .",
        "mount -t tmpfs tmpfs /run; mkdir -p /run/systemd/system;"
        "echo Where=$PWD/B >/run/systemd/system/card.mount",
    ]
    for index, script in enumerate(scripts):
        shoot = write_random_file(drive.mount_point / f"{index}/A/a1.mov", 100).parents[1]
        (shoot / "B").mkdir()
        link = client.run_command("put", shoot, "--verify")["link"]
        verify = client.build_command("verify", link, "--source", shoot)
        outcome = run_json_command(
            [
                "unshare",
                "--mount",
                "sh",
                "-ec",
                f'cd "$0"; {script}; exec "$@"',
                str(shoot),
                *verify,
            ]
        )
        assert "mount its card" in outcome.output["error"]["message"], script


@pytest.mark.parametrize("earlier_source", [".", "cards/B"])
def test_lone_empty_mount_point_denies_verdict(stack, directory, earlier_source):
    """Nothing marks the directory, but an earlier card was saved from there."""
    client = start_network(stack, directory).create_client("client", BALANCE)
    shoot = write_random_file(directory / "shoot/A/a1.mov").parents[1]
    (shoot / "cards/B").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "card", shoot / "cards/B"], check=True)
    write_random_file(shoot / "cards/B/earlier.mov")
    client.run_command("put", shoot / earlier_source)
    subprocess.run(["umount", shoot / "cards/B"], check=True)
    if IS_CONTROL:
        write_random_file(shoot / "cards/B/b1.mov")
    is_safe = client.try_command("put", shoot, "--verify").output["safe_to_erase"]
    is_saved = "b1.mov" in str(client.run_command("find", "b1.mov"))
    assert_no_bug(is_safe and not is_saved, f"safe_to_erase: {is_safe}; b1.mov saved: {is_saved}")
