"""A member whose download_limit can carry an upload in 432 s has it within about 10 minutes."""

import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

BYTES_PER_SECOND = 64 << 10
SLOW_INDEX = 4
SOURCE_SIZE = 26 << 20
# The 27 full chunks need 432 s; this is 1.3 times that, plus a minute.
TIMEOUT_S = 622


@pytest.mark.slow
def test_slow_member_has_upload_within_ten_minutes(stack, directory):
    network = start_network(stack, directory, 0)
    arguments = ("--positions", 16)
    network.add_custom_nodes([arguments] * 4 + [(*arguments, "--download-limit", BYTES_PER_SECOND)])
    network.wait_for_nodes()
    client = network.create_client("client", BALANCE)
    write_random_file(directory / "clip", SOURCE_SIZE)

    # In the control run the member is absent during the upload, and so gets all chunks by repair.
    if IS_CONTROL:
        network.stop_nodes([SLOW_INDEX])
    client.run_command("put", directory / "clip")
    if IS_CONTROL:
        network.nodes[SLOW_INDEX].start()
        time.sleep(3)
    start_time, addresses = time.monotonic(), network.list_chunks(0)
    while (
        absent := addresses - network.list_chunks(SLOW_INDEX)
    ) and time.monotonic() - start_time < TIMEOUT_S:
        time.sleep(2)

    status = network.fetch_node_status(SLOW_INDEX)
    sizes = {
        key: round(status[key] / 2**20, 1)
        for key in ("stored_bytes", "received_payload_bytes", "duplicate_bytes")
    }
    assert_no_bug(
        absent,
        f"{time.monotonic() - start_time:.0f} s after the upload, the member lacks "
        f"{len(absent)} of {len(addresses)} chunks; in MiB: {sizes}",
    )
