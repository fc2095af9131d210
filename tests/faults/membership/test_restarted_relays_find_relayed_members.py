"""Regression: dialable nodes without positions never learn of the relayed members again after a
restart.

The three dialable nodes are leaving, and remain the relays of five active members. They restart
together with intact disks. The control omits the restarts.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.firewalled_cluster import FirewalledCluster
from harness.programs import wait_until

SETTLING_DURATION_S = 40
RECOVERY_TIMEOUT_S = 150


@pytest.mark.slow
def test_restarted_relays_find_relayed_members(directory):
    cluster = FirewalledCluster(directory)
    relays = [cluster.add_node() for _ in range(3)]
    for index in range(3, 8):
        cluster.block_inbound_dials(index)
    members = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    for node in relays:
        node.try_command("leave").require_success()
    client = cluster.create_client("client")
    link = client.run_command("put", cluster.create_file(100_000))["link"]
    time.sleep(SETTLING_DURATION_S)
    if not IS_CONTROL:
        for node in relays:
            node.stop()
        for node in relays:
            node.start()
        wait_until(lambda: all(node.get_status() for node in relays), 60, "the relays answer")

    reader = cluster.create_client("reader")  # It has no peers.cache.
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while (outcome := reader.try_command("get", link, directory / "output")).exit_status != 0:
        if time.monotonic() > deadline:
            break
    statuses = [node.get_status() for node in members]
    assert_no_bug(
        outcome.exit_status != 0,
        f"get ended with {describe_outcome(outcome)}; the relays have "
        f"{[node.get_status()['peer_count'] for node in relays]} peers; the holders are "
        f"{[(status['state'], len(status['relays'])) for status in statuses]} (state, relay count)",
    )
