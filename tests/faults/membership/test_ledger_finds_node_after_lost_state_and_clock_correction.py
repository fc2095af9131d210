"""The ledger keeps a node's old record if its sequence is higher, and lists the node as offline.

A node runs with a wall clock that is one day ahead. It stops, loses `state/`, and starts with the
right clock at another address. In the control, its clock is right from the start.
"""

import shutil
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.routed_layouts import build_clock_environment, poll_until, start_network

CENSUS_TIMEOUT_S = 120


def get_ledger_entry(network, node_id):
    # `status` starts a census.
    network.run_ledger_command("status")
    nodes = network.run_ledger_command("nodes")["nodes"]
    return next(node for node in nodes if node["node_id"] == node_id)


def is_seen_since(network, node_id, unix_time_s):
    entry = get_ledger_entry(network, node_id)
    return entry["state"] == "active" and entry["last_seen_unix_time_s"] > unix_time_s


def change_address(network, node, subnet):
    device = f"lan11.{node.index}.0"
    network.internet.run_script(
        f"ip address flush dev {device}; ip address add {subnet}.1/24 dev {device}"
    )
    node.namespace.run_script(f"""
        ip address flush dev wan; ip address add {subnet}.2/24 dev wan
        ip route add default via {subnet}.1""")


@pytest.mark.slow
def test_ledger_finds_node_after_lost_state_and_clock_correction(stack, directory):
    network = start_network(stack, directory, 6)
    offset_path = directory / "clock-offset"
    offset_path.write_text("+0\n" if IS_CONTROL else "+1d\n")
    node = network.add_node(environment=build_clock_environment(offset_path))
    network.wait_for_convergence()
    node_id = node.get_status()["node_id"]
    network.upload_file("clip", 8 << 20)
    require_condition(
        poll_until(lambda: is_seen_since(network, node_id, 0), 60),
        "the ledger lists the node as active",
    )

    node.stop()
    shutil.rmtree(node.data_directory / "state")
    offset_path.write_text("+0\n")
    change_address(network, node, "13.8.0")
    time.sleep(5)
    node.start()
    network.wait_for_convergence()
    log_message("the node is active and in all tables again")

    join_time_s = time.time()
    is_listed = poll_until(
        lambda: is_seen_since(network, node_id, join_time_s), CENSUS_TIMEOUT_S, 5
    )
    assert_no_bug(
        not is_listed,
        f"the node is {node.get_status()['state']} and in all tables, and the ledger lists it as "
        f"{get_ledger_entry(network, node_id)['state']} (timeout {CENSUS_TIMEOUT_S} s); doctor "
        f"exits with {node.try_command('doctor').exit_status}",
    )
