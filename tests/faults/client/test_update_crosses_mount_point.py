"""Regression: `get --update` cannot add files below a mount point inside its output.

In the control, Day02 is a plain directory.
"""

import subprocess
from contextlib import ExitStack

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_update_crosses_mount_point(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    card = write_random_file(directory / "A001/a1.mov").parent
    devnet.client.run_command("put", card, "--into", "Film/Day02")
    day_directory = directory / "edit/Day02"
    day_directory.mkdir(parents=True)
    with ExitStack() as cleanup:
        if not IS_CONTROL:
            subprocess.run(["mount", "-t", "tmpfs", "drive", day_directory], check=True)
            cleanup.callback(subprocess.run, ["umount", "--lazy", day_directory], check=True)
        outcome = devnet.client.try_command("get", "Film", directory / "edit", "--update")
        has_clip = (day_directory / "A001/a1.mov").exists()
    reason = outcome.output.get("error", {}).get("message", "").rpartition(": ")[2]
    assert_no_bug(
        not has_clip, f"exit status {outcome.exit_status} ({reason}); a1.mov added: {has_clip}"
    )
