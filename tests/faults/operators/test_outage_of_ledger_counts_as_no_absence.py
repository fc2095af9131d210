"""`nodes --absent-for` lists no node for a time in which it ran and the ledger held no census.

In both cases a census reaches no node, and one node is off for a few seconds much later.
In the control, that census reaches the nodes.
"""

import time

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until

NODE_COUNT = 5
MIN_ABSENCE_S = 40


def count_nodes(network, *filters):
    return len(network.run_command("nodes", *filters)["nodes"])


def wait_for_offline_count(network, expected_count):
    def has_expected_count():
        return count_nodes(network, "--state", "offline") == expected_count

    wait_until(has_expected_count, 90, f"a census misses {expected_count} nodes")


@pytest.mark.slow
def test_outage_in_backup_counts_as_no_later_absence(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    wait_for_offline_count(network, 0)
    if not IS_CONTROL:
        network.stop_nodes()
        wait_for_offline_count(network, NODE_COUNT)
    backup = network.create_backup()
    network.start_nodes(() if IS_CONTROL else None)
    wait_for_offline_count(network, 0)
    time.sleep(MIN_ABSENCE_S)

    wait_for_offline_count(network, 0)
    network.stop_nodes([NODE_COUNT - 1])
    stop_time = time.monotonic()
    erase_log(network)
    restore_in_place(network, backup)
    wait_for_offline_count(network, 1)
    absent_count = count_nodes(network, "--absent-for", f"{MIN_ABSENCE_S}s")
    absence_s = time.monotonic() - stop_time
    assert absence_s < MIN_ABSENCE_S
    assert_no_bug(absent_count > 0, f"a node is listed after an absence of {absence_s:.0f} s")


@pytest.mark.slow
def test_stopped_ledger_counts_as_no_absence(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    wait_for_offline_count(network, 0)
    network.stop_ledgers()
    time.sleep(MIN_ABSENCE_S)

    stopped_count = 1 if IS_CONTROL else NODE_COUNT
    network.stop_nodes(range(stopped_count))
    stop_time = time.monotonic()
    network.start_ledgers()
    wait_for_offline_count(network, stopped_count)
    for node in network.nodes[1:stopped_count]:
        node.start()
    wait_for_offline_count(network, 1)
    absent_count = count_nodes(network, "--absent-for", f"{MIN_ABSENCE_S}s")
    absence_s = time.monotonic() - stop_time
    assert absence_s < MIN_ABSENCE_S
    assert_no_bug(absent_count > 0, f"a node is listed after an absence of {absence_s:.0f} s")
