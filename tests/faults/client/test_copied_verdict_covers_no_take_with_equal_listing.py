"""`put --copy-to --verify` gives no SAFE TO ERASE to a path that has an unsaved take.

A recorder without a clock writes takes of one length, and the same settings file to each card.
After the copy, the path gets the next card, or the same card with a new take. In the control,
the copied card returns unchanged.
"""

import os
import subprocess

import pytest

from harness.cards import fetch_contents, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file

RECORDER_TIME = (10**9, 10**9)


def record_take(card):
    os.utime(write_random_file(card.mount_point / "TAKE001.wav", 8 * MIB), RECORDER_TIME)
    (settings := card.mount_point / "SETTINGS.INI").write_text("rate=48000\n")
    os.utime(settings, RECORDER_TIME)
    card.remount()


@pytest.mark.parametrize("is_same_card", [False, True])
def test_copied_verdict_covers_no_take_with_equal_listing(stack, directory, is_same_card):
    client = start_devnet(stack, directory).client
    first_card = stack.enter_context(mount_image(directory / "A", "exfat"))
    next_card = first_card
    if not is_same_card and not IS_CONTROL:
        next_card = stack.enter_context(mount_image(directory / "B", "exfat"))
    record_take(first_card)
    reader = directory / "CARD"
    mount_volume(first_card.mount_point, reader)
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    options = ["--copy-to", directory / "ssd", "--verify", "--bwlimit", "1M"]
    with subprocess.Popen(
        client.build_command("put", reader, *options),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        is_copied = any("can be removed" in line for line in process.stdout)
        require_condition(is_copied, "the card is copied")
        unmount_volume(reader)
        if not IS_CONTROL:
            record_take(next_card)
        mount_volume(next_card.mount_point, reader)
        require_condition(process.poll() is None, "put is still running")
        output = process.stdout.read()
    saved_contents = fetch_contents(client, "CARD", directory / "output")
    require_condition(saved_contents, "the copied card is saved")
    is_saved = (reader / "TAKE001.wav").read_bytes() in saved_contents
    verdicts = [line for line in output.splitlines() if "SAFE TO ERASE" in line]
    assert_no_bug(
        process.returncode == 0 and not is_saved,
        f"the take at the path is saved: {is_saved}; status {process.returncode}; {verdicts}",
    )
