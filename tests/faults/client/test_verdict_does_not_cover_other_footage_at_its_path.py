"""`put CARD --copy-to DIR --verify` succeeds with SAFE TO ERASE while CARD has unsaved footage.

A script that erases CARD after status 0 then destroys the next card. In the control, the reader
stays empty.
"""

import shutil
import subprocess

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def test_verdict_does_not_cover_other_footage_at_its_path(stack, directory):
    client = stack.enter_context(run_devnet(directory / "network", 7)).client
    card = directory / "CARD"
    write_random_file(card / "DCIM/CLIP0001.MP4", 6 * MIB)
    options = ["--copy-to", directory / "ssd", "--verify", "--bwlimit", "1M"]
    command = client.build_command("put", card, *options)
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        is_copied = any("can be removed" in line for line in process.stdout)
        require_condition(is_copied, "the card is copied")
        shutil.rmtree(card / "DCIM")
        if not IS_CONTROL:
            write_random_file(card / "DCIM/CLIP0001.MP4", 5 * MIB)
        output = process.stdout.read()
    has_unsaved_footage = any(card.iterdir())
    verdicts = [line for line in output.splitlines() if "SAFE TO ERASE" in line]
    assert_no_bug(
        has_unsaved_footage and process.returncode == 0,
        f"unsaved footage at the path: {has_unsaved_footage}; status "
        f"{process.returncode}; {verdicts}",
    )
