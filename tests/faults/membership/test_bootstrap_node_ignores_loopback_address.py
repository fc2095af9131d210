"""Regression: bootstrap nodes whose hosts file has Debian's line for their own name never form a
network.

Three bootstrap nodes start one after another, as in the administrator's guide. Each has the line
`127.0.1.1 nodeN.example.test nodeN` in /etc/hosts; the control omits it. A node tries the bootstrap
names in random order, so the test starts several networks at once.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.name_server import NameServer
from harness.programs import wait_until
from harness.routed_network import RoutedNetwork

NETWORK_COUNT = 5
JOIN_TIMEOUT_S = 180


@pytest.mark.slow
def test_bootstrap_node_ignores_loopback_address(stack, directory):
    networks = []
    for network_index in range(NETWORK_COUNT):
        (directory / str(network_index)).mkdir()
        bootstrap = [f"node{index}.example.test:7400" for index in (1, 2, 3)]
        networks.append(RoutedNetwork(stack, directory / str(network_index), bootstrap))
    for index in (1, 2, 3):
        hosts = "127.0.0.1 localhost\n"
        if not IS_CONTROL:
            hosts += f"127.0.1.1 node{index}.example.test node{index}\n"
        for network in networks:
            network.add_node(files=NameServer.RESOLVER_FILES | {"hosts": hosts})
        time.sleep(5)

    def list_stuck_networks():
        return [
            network
            for network in networks
            if any(node.get_status().get("state") != "active" for node in network.nodes)
        ]

    try:
        wait_until(lambda: time.sleep(1) or not list_stuck_networks(), JOIN_TIMEOUT_S, "the joins")
    except TimeoutError:
        stuck_networks = list_stuck_networks()
        for network in stuck_networks:
            network.log_statuses()
        raise BrokenPromiseError(
            f"{len(stuck_networks)} of {NETWORK_COUNT} networks have not formed after "
            f"{JOIN_TIMEOUT_S} s; {stuck_networks[0].nodes[0].describe_status()}"
        ) from None
    log_message(f"all nodes of {NETWORK_COUNT} networks are active")
