"""A second pin makes the clips of a pin that cannot advance end short offline.

An S3 tool has written the pinned clips again, and the cache has no room for their new tails, so
the first pin stays at its version. `pin` of a 1 kB clip then ends with `disk_full`, but is complete
at the new version. Offline, the gateway serves that version, and lists both pins as complete.

In `gateway`, the second pin exists before, and a gateway advances it.
The control omits the second pin.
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
CLIP_NAMES = ("a.mov", "b.mov", "c.mov")


@pytest.mark.slow
@pytest.mark.parametrize("case", ["pin", "gateway"])
def test_second_pin_hides_no_pinned_version(stack, directory, case):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    card = write_clips(directory / "film/A001", *CLIP_NAMES, size=9 * MIB + 900_000)
    write_clips(directory / "film/B001", "d.mov")
    client.run_command("put", directory / "film")
    client.run_command("pin", "film/A001", "--cache-size", "31M")
    if case == "gateway" and not IS_CONTROL:
        client.run_command("pin", "film/B001")
    with run_s3_endpoint(client) as endpoint:
        endpoint.run_tool("aws", "s3", "cp", "--recursive", card, "s3://film/A001")
    error_code = None
    if case == "gateway":
        with ExitStack() as online_stack:
            send_request(start_gateway(online_stack, client, directory / "online.log"), "/film/")
            time.sleep(ADVANCE_DURATION_S)
    elif not IS_CONTROL:
        error_code = client.try_command("pin", "film/B001").get_error_code()
    pins = {pin["name"]: pin["is_complete"] for pin in client.run_command("pin")["pins"]}
    network.stop_nodes()
    network.stop_ledgers()

    address = start_gateway(stack, client, directory / "gateway.log")
    short_sizes = {}
    for name in CLIP_NAMES:
        _, body, _ = send_request(address, f"/film/A001/{name}")
        if body != (card / name).read_bytes():
            short_sizes[name] = len(body)
    assert_no_bug(
        bool(short_sizes),
        f"offline, clips end at {short_sizes}; the second pin's error is {error_code}; "
        f"the pins are {pins}",
    )
