"""Regression: with several slow ZIP downloads, a gateway reads far more than 224 MiB ahead.

Four clients each request the archive of another directory, and read only the header. The test
counts the bytes that the gateway receives from the nodes. The control has one client.
"""

import http.client
import re
import subprocess
import time

from harness.connectors import run_gateway
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import (
    MIB,  # fmt: skip
    write_random_file,
)

SIZES_MIB = [240] if IS_CONTROL else [240, 125, 85, 65]
# Per client, for the socket buffers, hedged fetches and protocol overhead.
MARGIN_MIB = 25
SOURCE_ADDRESS = "127.200.0.1"


def count_received_mib():
    rules = subprocess.check_output(["nft", "list", "ruleset"], text=True)
    return int(re.search(r"bytes (\d+)", rules)[1]) // MIB


def test_read_ahead_stays_within_224_mib(directory):
    for index, size_mib in enumerate(SIZES_MIB):
        write_random_file(directory / f"project/{index}/clip.mov", size_mib * MIB, index)
    chain = f"type filter hook input priority 0; ip daddr {SOURCE_ADDRESS} counter;"
    subprocess.run(["nft", f"table inet test {{ chain input {{ {chain} }}; }}"], check=True)
    with (
        run_devnet(directory / "net", 3, group_size=3, standby_count=0) as devnet,
        run_gateway(devnet, directory / "gateway.log", "--bind-address", SOURCE_ADDRESS) as gateway,
    ):
        link = devnet.client.run_command("put", directory / "project")["link"]
        responses = []
        for index in range(len(SIZES_MIB)):
            connection = http.client.HTTPConnection(gateway.address, timeout=60)
            connection.request("GET", f"/{link}/{index}/?format=zip")
            responses.append((connection, connection.getresponse()))
            time.sleep(10)
        received_mib = count_received_mib()
    message = f"{len(responses)} paused downloads made the gateway fetch {received_mib} MiB"
    assert_no_bug(received_mib > 224 + MARGIN_MIB * len(responses), message)
