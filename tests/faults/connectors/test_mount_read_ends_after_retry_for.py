"""Regression: one read() of a mounted file fails with EIO only after a multiple of --retry-for.

Two chunks of a 3 MiB file are lost, which is more than its parity covers. The mount has no other
reader. The test uses --retry-for 30s.
The control loses no chunk.
"""

import os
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

RETRY_DURATION_S = 30
# Allows for one further attempt of 20 s that starts just before the deadline.
MAX_READ_DURATION_S = RETRY_DURATION_S + 35


@pytest.mark.slow
def test_mount_read_ends_after_retry_for(directory):
    clip = write_random_file(directory / "clip.mov", 3 * MIB, 1)
    options = ["--retry-for", f"{RETRY_DURATION_S}s"]
    with run_devnet(directory / "net", 5) as devnet:
        link = devnet.client.run_command("put", clip)["link"]
        if not IS_CONTROL:
            corrupt_all_copies(devnet.directory, list_full_chunks(devnet.client.home)[:2])
        with run_mount(devnet, link, directory / "mount", directory / "mount.log", *options):
            descriptor = os.open(directory / "mount/clip.mov", os.O_RDONLY)
            try:
                start_time = time.monotonic()
                while os.read(descriptor, 128 * 1024):
                    start_time = time.monotonic()
                outcome = "the end of the file"
            except OSError as error:
                outcome = error.strerror
            duration_s = time.monotonic() - start_time
            os.close(descriptor)
        print((directory / "mount.log").read_text())
    message = f"one read() returned '{outcome}' after {duration_s:.0f} s"
    assert_no_bug(
        duration_s > MAX_READ_DURATION_S, f"{message}; --retry-for is {RETRY_DURATION_S} s"
    )
