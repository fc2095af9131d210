"""A stopped sibling delays an activation, and the uploads of its groups, only until its eviction.

One node hangs, and three nodes then join, so they never admit it. In the control, it is killed.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.routed_layouts import find_peer, is_attesting, poll_until, start_network

# One probe's timeout, with slack.
MAX_DELAY_S = 25


def measure_upload(network):
    start_time = time.monotonic()
    network.upload_file("source", 4 * MIB)
    return time.monotonic() - start_time


@pytest.mark.slow
def test_paused_sibling_delays_activation_until_eviction(stack, directory):
    network = start_network(stack, directory, 7)
    *members, victim = network.nodes
    victim_id = victim.get_status()["node_id"]
    victim.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    start_time = time.monotonic()
    joiners = [network.add_node(positions=64) for _ in range(3)]
    time.sleep(20)

    with ThreadPoolExecutor() as executor:
        upload = executor.submit(measure_upload, network)
        require_condition(
            poll_until(lambda: not any(find_peer(node, victim_id) for node in members), 60, 1),
            "all members have evicted the stopped node",
        )
        eviction_s = time.monotonic() - start_time
        poll_until(lambda: all(map(is_attesting, joiners)), 200, 1)
        activation_s = time.monotonic() - start_time
    assert_no_bug(
        activation_s - eviction_s > MAX_DELAY_S,
        f"the last eviction was after {eviction_s:.0f} s, the last activation after "
        f"{activation_s:.0f} s, and a put of 4 MiB took {upload.result():.0f} s",
    )
