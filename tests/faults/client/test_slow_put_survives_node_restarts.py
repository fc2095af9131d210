"""The time in which a chunk is being sent counts as failure once that attempt breaks. So on a slow
uplink, `put` ends with `unavailable` although it sends all the time, and 6 of 7 nodes answer.

In the control, no node restarts.
"""

import time
from itertools import cycle

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file

NODE_COUNT = 7
RESTART_INTERVAL_S = 9
PUT_OPTIONS = ("--bwlimit", "150K", "--retry-for", "5s")


@pytest.mark.slow
def test_slow_put_survives_node_restarts(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    client = network.create_client("client", BALANCE)
    clip = write_random_file(directory / "clip.mov", 6 * MIB)
    start_time = time.monotonic()
    process = network.start_command(client, "put", clip, *PUT_OPTIONS)
    for index in cycle(range(NODE_COUNT)):
        time.sleep(RESTART_INTERVAL_S)
        if process.poll() is not None or time.monotonic() > start_time + 150:
            break
        if not IS_CONTROL:
            network.stop_nodes([index])
            network.start_nodes([index])
    outcome = network.wait_for_outcome(process)
    assert_no_bug(
        outcome.exit_status != 0,
        f"put: {describe_outcome(outcome)} within {time.monotonic() - start_time:.0f} s, "
        f"{outcome.output.get('error')}, sent {outcome.output.get('sent_bytes')} bytes",
    )
