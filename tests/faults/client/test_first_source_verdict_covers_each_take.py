"""`put A B --verify` gives A no SAFE TO ERASE if one of its 100 takes is replaced meanwhile.

A recorder without a clock gives the new take the same status. In the control, none is replaced.
"""

import json
import os
import signal
import subprocess

from harness.cards import start_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def record_take(card, index):
    os.utime(write_random_file(card.mount_point / f"TAKE{index:03}.wav", 30_000), (10**9, 10**9))


def test_first_source_verdict_covers_each_take(stack, directory):
    client = start_devnet(stack, directory).client
    card = stack.enter_context(mount_image(directory / "A", "exfat"))
    for index in range(100):
        record_take(card, index)
    card.remount()
    # The zeros need one chunk and no disk space, and make the verification last some seconds.
    last = directory / "B001"
    os.truncate(write_random_file(last / "B001.mov", MIB), 2048 * MIB)
    command = client.build_command("put", card.mount_point, last, "--verify", "--json")
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    stack.callback(process.kill)
    is_verifying = any("verifying source 2 of 2" in line for line in process.stderr)
    process.send_signal(signal.SIGSTOP)
    require_condition(is_verifying and process.poll() is None, "B001 is being verified")
    if not IS_CONTROL:
        record_take(card, 1)
    card.remount()
    process.send_signal(signal.SIGCONT)
    source = json.loads(process.communicate(timeout=600)[0])["sources"][0]
    assert_no_bug(source["safe_to_erase"] != IS_CONTROL, f"the first source has {source}")
