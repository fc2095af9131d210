"""`put --copy-to --verify` gives no SAFE TO ERASE to a card of 300 takes that has an unsaved one.

After the copy, a recorder without a clock replaces the shortest take by one of the same length.
In the control, the card has 200 takes.
"""

import os
import subprocess

from harness.cards import fetch_contents, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file

RECORDER_TIME = (10**9, 10**9)
TAKE_SIZE = 30_000


def record_take(card, index):
    path = card.mount_point / f"TAKE{index:03}.wav"
    os.utime(write_random_file(path, TAKE_SIZE + index), RECORDER_TIME)


def test_copied_verdict_covers_each_take_of_large_card(stack, directory):
    client = start_devnet(stack, directory).client
    card = stack.enter_context(mount_image(directory / "A", "exfat"))
    for index in range(200 if IS_CONTROL else 300):
        record_take(card, index)
    card.remount()
    reader = directory / "CARD"
    mount_volume(card.mount_point, reader)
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
        record_take(card, 0)
        card.remount()
        mount_volume(card.mount_point, reader)
        require_condition(process.poll() is None, "put is still running")
        output = process.stdout.read()
    saved_contents = fetch_contents(client, "CARD", directory / "output")
    require_condition(saved_contents, "the copied card is saved")
    is_saved = (reader / "TAKE000.wav").read_bytes() in saved_contents
    verdicts = [line for line in output.splitlines() if "SAFE TO ERASE" in line]
    assert_no_bug(
        process.returncode == 0 and not is_saved,
        f"the new take is saved: {is_saved}; status {process.returncode}; {verdicts}",
    )
