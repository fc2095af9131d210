"""Regression: excluding a mounted card gives SAFE TO ERASE for the unmounted card beside it.

In the control, nothing is excluded.
"""

import subprocess

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_exclusion_hides_no_unmounted_card(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    shoot = write_random_file(directory / "shoot/report.txt").parent
    for name in ("A", "B"):
        (shoot / "cards" / name).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "card", shoot / "cards/A"], check=True)
    try:
        write_random_file(shoot / "cards/A/a1.mov")
        options = [] if IS_CONTROL else ["--exclude", "/cards/A"]
        outcome = devnet.client.try_command("put", shoot, "--verify", *options)
    finally:
        subprocess.run(["umount", "--lazy", shoot / "cards/A"], check=True)
    is_safe = outcome.output["safe_to_erase"]
    skipped_paths = [item["path"] for item in outcome.output["skipped"]]
    assert_no_bug(
        is_safe,
        f"cards/B is empty beside the mounted cards/A: safe_to_erase={is_safe}, skipped "
        f"{skipped_paths}",
    )
