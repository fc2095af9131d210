"""Regression: reads of unavailable files block the reads of intact files in the same mount.

Twelve `cat` commands of lost clips are started and ended after 0.5 s each, as a thumbnailer with a
timeout does. No reader is left, and then `cmp` reads an intact file. The control omits the twelve.
"""

import subprocess
import time

import pytest

from harness.connectors import run_mount
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import (
    MIB,  # fmt: skip
    write_random_file,
)
from harness.formats import corrupt_all_copies, list_full_chunks

CLIP_COUNT = 12
# The documented limit of a read is 120 s.
TIMEOUT_S = 180


@pytest.mark.slow
def test_lost_files_block_no_other_mount_read(directory):
    mount_point = directory / "mount"
    for index in range(CLIP_COUNT):
        write_random_file(directory / f"A001/clip{index:02}.mov", MIB, index)
    intact = write_random_file(directory / "A002/intact.mov", 3 * MIB, 100)
    with run_devnet(directory / "net", 5) as devnet:
        client = devnet.client
        client.run_command("put", directory / "A001", "--into", "project")
        lost_chunks = list_full_chunks(client.home)
        client.run_command("put", directory / "A002", "--into", "project")
        link = client.run_command("share", "project")["link"]
        corrupt_all_copies(devnet.directory, lost_chunks)
        with run_mount(devnet, link, mount_point, directory / "mount.log"):
            for path in [] if IS_CONTROL else sorted((mount_point / "A001").iterdir()):
                subprocess.run(
                    ["timeout", "0.5", "cat", path], stdout=subprocess.DEVNULL, timeout=30
                )
            start_time = time.monotonic()
            process = subprocess.Popen(["cmp", mount_point / "A002/intact.mov", intact])
            try:
                outcome = f"exit status {process.wait(TIMEOUT_S)}"
            except subprocess.TimeoutExpired:
                process.kill()
                outcome = "no result"
            duration_s = time.monotonic() - start_time
    assert_no_bug(
        outcome != "exit status 0", f"cmp of the intact file: {outcome} after {duration_s:.0f} s"
    )
