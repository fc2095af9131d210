"""Regression: a download of an unchanged clip cannot resume by date if the camera's clock was
ahead.

The control gives the clip a modification time in the past.
"""

import os
import time
import urllib.request

from harness.connectors import run_gateway, send_request
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import write_random_file  # fmt: skip


def test_future_file_passes_date_conditions(directory):
    clip = write_random_file(directory / "clip.mov", 100_000, 1)
    modification_time = time.time() + (-7200 if IS_CONTROL else 7200)
    os.utime(clip, (modification_time, modification_time))
    with (
        run_devnet(directory / "net", 5) as devnet,
        run_gateway(devnet, directory / "gateway.log") as gateway,
    ):
        path = "/" + devnet.client.run_command("put", clip)["link"]
        with urllib.request.urlopen(f"http://{gateway.address}{path}") as response:
            date = response.headers["Last-Modified"]
        if date is None:
            log_message("the response has no Last-Modified")
            return
        time.sleep(2)
        statuses = {
            name: send_request(gateway.address, path, {name: date, "Range": "bytes=1000-"})[0]
            for name in ["If-Range", "If-Unmodified-Since"]
        }
    assert_no_bug(set(statuses.values()) != {206}, f"statuses {statuses}, expected 206")
