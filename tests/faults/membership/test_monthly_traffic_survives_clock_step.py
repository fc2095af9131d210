"""Regression: a wall clock that is briefly wrong erases the count behind monthly_traffic_limit.

libfaketime sets one node's wall clock 35 days ahead for 15 s, and then corrects it. In the control
the clock stays right.
"""

import time
from pathlib import Path

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_network import RoutedNetwork


def test_monthly_traffic_survives_clock_step(stack, directory):
    network = RoutedNetwork(stack, directory)
    offset_path = directory / "clock-offset"
    offset_path.write_text("+0\n")
    environment = [
        f"LD_PRELOAD={next(Path('/usr/lib').glob('*/faketime/libfaketimeMT.so.1'))}",
        f"FAKETIME_TIMESTAMP_FILE={offset_path}",
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
    ]
    for _ in range(4):
        network.add_node()
    node = network.add_node(environment=environment, monthly_traffic_limit="100G")
    network.wait_for_convergence()
    network.upload_file("clip", 20 << 20)
    time.sleep(10)
    first_byte_count = node.get_status()["monthly_traffic_bytes"]
    for offset in ("+0" if IS_CONTROL else "+35d", "+0"):
        offset_path.write_text(offset + "\n")
        time.sleep(15)
    byte_count = node.get_status()["monthly_traffic_bytes"]
    assert_no_bug(
        byte_count < first_byte_count,
        f"within one billing month, monthly_traffic_bytes went from {first_byte_count} to "
        f"{byte_count}",
    )
