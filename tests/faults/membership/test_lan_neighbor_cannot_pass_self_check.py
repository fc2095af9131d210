"""Regression: one neighbor inside a perimeter firewall convinces a node that strangers can dial it.

Two machines share a /24 behind a firewall, which closes the port of the second. That node must
become `relayed`. In the control the first machine cannot dial it either.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.routed_network import RoutedNetwork

DIALABLE_NODE_COUNT = 6
OBSERVATION_DURATION_S = 300
SAMPLE_INTERVAL_S = 10
MAX_FALSE_DURATION_S = 180


@pytest.mark.slow
def test_lan_neighbor_cannot_pass_self_check(stack, directory):
    network = RoutedNetwork(stack, directory)
    outsiders = [network.add_node() for _ in range(DIALABLE_NODE_COUNT - 1)]
    neighbor = network.add_node()
    network.wait_for_convergence()
    node = network.add_node(starts=False)
    subnet, device = f"11.{neighbor.index}.0", f"lan11.{node.index}.0"
    node.address = f"{subnet}.130"
    network.internet.run_script(f"ip address add {subnet}.129/25 dev {device}")
    neighbor.namespace.run_script(f"ip route add {subnet}.128/25 via {subnet}.1")
    node.namespace.run_script(f"""
        ip address flush dev wan; ip address add {node.address}/25 dev wan
        ip route add default via {subnet}.129""")
    source = "" if IS_CONTROL else f"ip saddr != {subnet}.0/24"
    rule = f"{source} ip daddr {node.address} tcp flags == syn drop"
    node.start()
    network.wait_for_convergence()
    network.add_fault_rule(rule)
    node_id = node.wait_for_state("active")["node_id"]
    false_duration_s = max_false_duration_s = 0
    for index in range(OBSERVATION_DURATION_S // SAMPLE_INTERVAL_S):
        time.sleep(SAMPLE_INTERVAL_S)
        network.upload_file(f"clip-{index}", 1000)
        table_count = sum(
            any(peer["node_id"] == node_id for peer in outsider.list_peers())
            for outsider in outsiders
        )
        is_direct = node.get_status()["reachability"] == "direct"
        false_duration_s = false_duration_s + SAMPLE_INTERVAL_S if is_direct else 0
        max_false_duration_s = max(max_false_duration_s, false_duration_s)
        description = (
            f"{node.describe_status()}; in {table_count} of {len(outsiders)} outside tables; "
            f"node 1 has {len(outsiders[0].list_chunks())} chunks; "
            f"doctor exits with {node.try_command('doctor').exit_status}"
        )
        log_message(description)
    assert_no_bug(
        max_false_duration_s > MAX_FALSE_DURATION_S,
        f"the undialable node was `direct` for {max_false_duration_s} s in a row; {description}",
    )
