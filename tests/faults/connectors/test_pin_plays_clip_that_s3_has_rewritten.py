"""A complete pin plays offline after an S3 tool has written the same bytes to its clip's key.

An object of over 8 MiB gets another chunk for its tail. A gateway advances the pin to that version
without the chunk, and `pin` still lists it as complete. The control writes another key.
"""

import time
from contextlib import ExitStack

import pytest

from harness.connectors import send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_clips
from harness.s3_endpoint import run_s3_endpoint

ADVANCE_DURATION_S = 5


@pytest.mark.slow
def test_pin_plays_clip_that_s3_has_rewritten(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    card = write_clips(directory / "A001", "a.mov", "b.mov", size=9 * MIB + 300_000)
    client.run_command("put", card, "--into", "film")
    client.run_command("pin", "film/A001")
    with run_s3_endpoint(client) as endpoint:
        destination = "s3://film/other" if IS_CONTROL else "s3://film/A001"
        endpoint.run_tool("aws", "s3", "sync", card, destination)
    with ExitStack() as online_stack:
        send_request(start_gateway(online_stack, client, directory / "online.log"), "/film/")
        time.sleep(ADVANCE_DURATION_S)
    pins = client.run_command("pin")["pins"]
    network.stop_nodes()
    network.stop_ledgers()

    address = start_gateway(stack, client, directory / "gateway.log")
    status, body, _ = send_request(address, "/film/A001/b.mov")
    assert_no_bug(
        body != (card / "b.mov").read_bytes(),
        f"offline, b.mov gets {status} with {len(body)} bytes; the pins are {pins}",
    )
