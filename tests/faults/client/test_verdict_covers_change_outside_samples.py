"""`put A B --verify` gives A no SAFE TO ERASE if a part of a take is rewritten meanwhile.

A is on exFAT, and the take keeps its size and time. In the control, the rewritten range includes
the middle of the take, which the verdict samples.
"""

import json
import os
import signal

import pytest

from harness.drive_image import mount_image
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

TAKE_SIZE = 100_000
RECORDER_TIME = (10**9, 10**9)


@pytest.mark.slow
def test_verdict_covers_change_outside_samples(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    card = stack.enter_context(mount_image(directory / "A", "exfat"))
    takes = [card.mount_point / f"TAKE{index:03}.wav" for index in range(100)]
    for take in takes:
        os.utime(write_random_file(take, TAKE_SIZE), RECORDER_TIME)
    card.remount()
    # The zeros need no disk space, and make the verification last some seconds.
    clip = write_random_file(directory / "B001/B001.mov", MIB)
    os.truncate(clip, 2048 * MIB)
    process = network.start_command(client, "put", card.mount_point, clip.parent, "--verify")
    wait_until(
        lambda: b"verifying source 2 of 2" in network.read_stderr(process), 300, "B001 is verified"
    )
    process.send_signal(signal.SIGSTOP)
    require_condition(process.poll() is None, "put is still running")
    with takes[1].open("r+b") as file:
        file.seek(TAKE_SIZE // 2 if IS_CONTROL else TAKE_SIZE // 5)
        file.write(os.urandom(100))
    os.utime(takes[1], RECORDER_TIME)
    card.remount()
    process.send_signal(signal.SIGCONT)
    source = network.wait_for_outcome(process).output["sources"][0]
    assert_no_bug(source["safe_to_erase"], f"the first source has {json.dumps(source)}")
