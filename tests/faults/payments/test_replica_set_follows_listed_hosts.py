"""Uploads go on without an administrator while the nodes with the ledger's log die and return."""

import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import assert_no_bug, log_message
from harness.programs import wait_until
from harness.uploads import run_uploads

REPLICA_COUNT = 7
REMOVAL_TIMEOUT_S = 90
ADDITION_TIMEOUT_S = 660

pytestmark = pytest.mark.slow


def wait_for_states(network, timeout_s, **expected_counts):
    expected = sorted(state for state, count in expected_counts.items() for _ in range(count))
    wait_until(
        lambda: sorted(network.list_replica_states()) == expected,
        timeout_s,
        str(expected_counts),
        interval_s=1,
    )


def check_accounts(network, client, load):
    slowest_s = max(upload.duration_s for upload in load.uploads)
    log_message(f"{len(load.uploads)} uploads, the slowest in {slowest_s:.1f} s")
    expected = BALANCE - sum(load.list_prices(client).values())
    balance = client.get_balance()
    assert_no_bug(balance != expected, f"balance {balance}, expected {expected}")
    is_pending = network.run_command("status")["is_restore_pending"]
    assert_no_bug(is_pending, f"is_restore_pending is {is_pending}")


def start_replica_nodes(stack, directory):
    """The replicas have a tiny weight, so that few chunks are lost with them."""
    network = start_network(stack, directory, 0, replica_node_count=REPLICA_COUNT)
    network.add_nodes(REPLICA_COUNT, "--positions", 1)
    network.add_nodes(7, "--positions", 16)
    wait_for_states(network, 60, current=REPLICA_COUNT)
    return network, network.create_client("client", BALANCE)


def test_uploads_continue_when_three_of_seven_die_at_once(stack, directory):
    network, client = start_replica_nodes(stack, directory)
    with run_uploads([client], interval_s=1) as load:
        network.stop_nodes([1, 3, 5])
        load.wait_for_progress()
        wait_for_states(network, REMOVAL_TIMEOUT_S, current=4, absent=3)
        network.stop_nodes([6])
        load.wait_for_progress()
    check_accounts(network, client, load)


def test_uploads_continue_when_all_but_two_die_and_hosts_rejoin(stack, directory):
    network, client = start_replica_nodes(stack, directory)
    with run_uploads([client], interval_s=5) as load:
        for count in range(1, 5):
            network.stop_nodes([REPLICA_COUNT - count])
            wait_for_states(network, REMOVAL_TIMEOUT_S, current=7 - count, absent=count)
        network.stop_nodes([2])
        time.sleep(REMOVAL_TIMEOUT_S)
        load.wait_for_progress()
        wait_for_states(network, 1, current=2, unreachable=1, absent=4)

        for path in network.get_data_directory(6).glob("ledger_log.sqlite*"):
            path.unlink()
        network.start_nodes(range(2, REPLICA_COUNT))
        wait_for_states(network, 60, current=3, spare=4)
        wait_for_states(network, ADDITION_TIMEOUT_S, current=REPLICA_COUNT)
        load.wait_for_progress()
    check_accounts(network, client, load)
