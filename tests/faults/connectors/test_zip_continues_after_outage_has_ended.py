"""Regression: a slow ZIP download is aborted by the stored error of an outage that has already
ended.

A ZIP archive and the same file are downloaded at 0.25 MiB/s from two gateways. All nodes are down
for 50 s, which the read-ahead of both covers. After their restart, both downloads continue at full
speed. The control omits the outage.
"""

import http.client
import time

import pytest

from harness.connectors import run_gateway, signal_nodes
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import (
    MIB,  # fmt: skip
    write_random_file,
)

OUTAGE_S = 50


def open_url(address, path):
    connection = http.client.HTTPConnection(address, timeout=120)
    connection.request("GET", path)
    return connection.getresponse()


@pytest.mark.slow
def test_zip_continues_after_outage_has_ended(directory):
    write_random_file(directory / "card/clip.mov", 290 * MIB, 1)
    with (
        run_devnet(directory / "net", 3, group_size=3, standby_count=0) as devnet,
        run_gateway(devnet, directory / "zip.log") as zip_gateway,
        run_gateway(devnet, directory / "file.log") as file_gateway,
    ):
        link = devnet.client.run_command("put", directory / "card")["link"]
        responses = {
            "ZIP": open_url(zip_gateway.address, f"/{link}/?format=zip"),
            "file": open_url(file_gateway.address, f"/{link}/clip.mov"),
        }
        for response in responses.values():
            response.read(8 * MIB)
        time.sleep(15)
        if not IS_CONTROL:
            signal_nodes(devnet.list_nodes())
        for _ in range(OUTAGE_S):
            time.sleep(1)
            for response in responses.values():
                response.read(MIB // 4)
        devnet.run_command("up")
        time.sleep(20)
        devnet.client.run_command("verify", link)
        for response in responses.values():
            while response.read(MIB):
                pass
        missing_sizes = {name: response.length for name, response in responses.items()}
        print((directory / "zip.log").read_text())
    assert_no_bug(
        any(missing_sizes.values()), f"bytes missing at the end of the body: {missing_sizes}"
    )
