"""Regression: a gateway request or mount read of an unavailable chunk never ends while other reads
succeed.

All copies of one chunk of `rebuildable.mov` are damaged, which parity covers, and all copies of
two chunks of `lost.mov`, which it does not. Another viewer plays an intact clip at 1 MiB/s.
Expected: 200 with the rebuilt bytes and 503 from the gateway (default --retry-for, 20 s), and the
rebuilt bytes from the mount (--retry-for 20s). The control omits the other viewer.
"""

import http.client
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.connectors import run_gateway, run_mount, send_request
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import (
    MIB,  # fmt: skip
    write_random_file,
)
from harness.formats import corrupt_all_copies, list_full_chunks

# Above the largest documented budget of a read, 5 * 20 s, for a chunk and then for its stripe.
TIMEOUT_S = 270


def play_stream(stream, stop_event):
    with stream:
        while not stop_event.wait(0.25) and stream.read(MIB // 4):
            pass


def open_url(address, path):
    connection = http.client.HTTPConnection(address, timeout=60)
    connection.request("GET", path)
    return connection.getresponse()


def read_mounted_file(path, expected_path):
    start_time = time.monotonic()
    process = subprocess.Popen(["cmp", "-s", path, expected_path])
    try:
        status = process.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired:
        process.kill()
        status = "timeout"
    return status, b"", time.monotonic() - start_time


@pytest.mark.slow
def test_lost_chunk_read_ends_on_busy_gateway(directory):
    card = directory / "card"
    rebuildable = write_random_file(card / "rebuildable.mov", 3 * MIB, 1)
    lost = write_random_file(directory / "lost.mov", 3 * MIB, 2)
    write_random_file(card / "intact.mxf", 560 * MIB, 3)
    with run_devnet(directory / "net", 3, group_size=3, standby_count=0) as devnet:
        client = devnet.client
        client.run_command("put", rebuildable)
        rebuildable_chunks = list_full_chunks(client.home)
        lost_link = client.run_command("put", lost)["link"]
        lost_chunks = sorted(set(list_full_chunks(client.home)) - set(rebuildable_chunks))
        link = client.run_command("put", card)["link"]
        card_chunks = {
            bytes.fromhex(chunk["address"])
            for chunk in client.run_command("receipts", link)["chunks"]
        }
        data_chunk = next(chunk for chunk in rebuildable_chunks if chunk in card_chunks)
        corrupt_all_copies(devnet.directory, [data_chunk, *lost_chunks[:2]])

        stop_event = threading.Event()
        mount_point = directory / "mount"
        with (
            run_gateway(devnet, directory / "gateway.log") as gateway,
            run_mount(devnet, link, mount_point, directory / "mount.log", "--retry-for", "20s"),
            ThreadPoolExecutor(5) as executor,
        ):
            if not IS_CONTROL:
                stream = open_url(gateway.address, f"/{link}/intact.mxf")
                executor.submit(play_stream, stream, stop_event)
                executor.submit(play_stream, (mount_point / "intact.mxf").open("rb"), stop_event)
            futures = {
                name: executor.submit(send_request, gateway.address, path, timeout_s=TIMEOUT_S)
                for name, path in [
                    ("gateway, rebuildable", f"/{link}/rebuildable.mov"),
                    ("gateway, lost", f"/{lost_link}"),
                ]
            }
            futures["mount, rebuildable"] = executor.submit(
                read_mounted_file, mount_point / "rebuildable.mov", rebuildable
            )
            results = {name: future.result() for name, future in futures.items()}
            stop_event.set()
    message = "; ".join(f"{name}: {row[0]} after {row[2]:.0f} s" for name, row in results.items())
    assert_no_bug(any(row[0] == "timeout" for row in results.values()), message)
