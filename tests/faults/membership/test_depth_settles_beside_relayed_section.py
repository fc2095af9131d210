"""Regression: if a section has only relayed nodes left, its neighbor's nodes change their depth
without end.

Section 0 has 38 dialable nodes. Section 1 has 38 nodes behind NAT and 3 dialable ones, which die.
In the control one of the three survives.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until
from harness.routed_network import RoutedNetwork

MAX_CHANGE_COUNT = 20


@pytest.mark.slow
def test_depth_settles_beside_relayed_section(stack, directory):
    network = RoutedNetwork(stack, directory, section_depth=1, slot_count=64)
    identities = network.register_identities(41)
    neighbors = [network.add_node(data_dir=identities[0].pop()) for _ in range(38)]
    dialable = [network.add_node(data_dir=identities[1].pop()) for _ in range(3)]
    for _ in range(38):
        network.add_node(is_behind_nat=True, data_dir=identities[1].pop())
    wait_until(
        lambda: (
            time.sleep(2) or all(n.get_status().get("state") == "active" for n in network.nodes)
        ),
        240,
        "all nodes are active",
    )
    time.sleep(40)
    link, _ = network.upload_file("clip", 12 << 20)
    for node in dialable[1:] if IS_CONTROL else dialable:
        node.kill()
    time.sleep(70)

    def count_depth_changes():
        return [node.log_path.read_text().count("now has depth") for node in neighbors]

    first_counts, start_time = count_depth_changes(), time.monotonic()
    exit_statuses = []
    while time.monotonic() - start_time < 20:
        (directory / "home/peers.cache").unlink(missing_ok=True)
        exit_statuses.append(network.try_client_command("verify", link).exit_status)
        time.sleep(1)
    counts = [
        count - first for count, first in zip(count_depth_changes(), first_counts, strict=False)
    ]
    assert_no_bug(
        max(counts) > MAX_CHANGE_COUNT,
        f"in {time.monotonic() - start_time:.0f} s without churn, the nodes of section 0 changed "
        f"their table depth {sum(counts)} times (one node {max(counts)} times), and "
        f"{sum(map(bool, exit_statuses))} of {len(exit_statuses)} runs of verify failed",
    )
