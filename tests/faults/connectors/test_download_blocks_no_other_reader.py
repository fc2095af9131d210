"""Regression: on a link of 20 Mbit/s, a read waits behind the whole read-ahead of another client's
download.

In the control, no download runs.
"""

import subprocess
import time

import pytest

from harness.connectors import run_gateway, run_mount, send_request
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

RATE_LIMIT = ("--bwlimit", "20Mbit")
MAX_DELAY_S = 20


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["file", "zip", "mount"])
def test_download_blocks_no_other_reader(stack, directory, kind):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    write_random_file(directory / "A001/video/a.mov", 150 * MIB)
    expected = write_random_file(directory / "A001/sound/b.wav", MIB).read_bytes()
    link = devnet.client.run_command("put", directory / "A001")["link"]
    mount_point, copy, log_path = directory / "mount", directory / "copy", directory / "log"
    if kind == "mount":
        stack.enter_context(run_mount(devnet, link, mount_point, log_path, *RATE_LIMIT))
        command = ["cp", mount_point / "video/a.mov", copy]
    else:
        address = stack.enter_context(run_gateway(devnet, log_path, *RATE_LIMIT)).address
        suffix = "a.mov" if kind == "file" else "?format=zip"
        command = ["curl", "--silent", "--output", copy, f"http://{address}/{link}/video/{suffix}"]
    if not IS_CONTROL:
        stack.callback(subprocess.Popen(command).kill)
        wait_until(lambda: copy.exists() and copy.stat().st_size > 32 * MIB, 120, "32 MiB arrive")

    start_time = time.monotonic()
    if kind == "mount":
        content = (mount_point / "sound/b.wav").read_bytes()
    else:
        _, content, _ = send_request(address, f"/{link}/sound/b.wav", timeout_s=300)
    elapsed_s = time.monotonic() - start_time
    require_condition(content == expected, "the read returns the file")
    assert_no_bug(elapsed_s > MAX_DELAY_S, f"a read of 1 MiB took {elapsed_s:.1f} s")
