"""Regression: on a network with private addresses, a node cannot rejoin while no bootstrap name
resolves.

Eight nodes have addresses in 10.0.0.0/8. The three bootstrap nodes die and their names stop
resolving, as with names from DHCP, mDNS or a container engine; in the control the names stay. Then
another node restarts, with four live nodes among its stored contacts.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.name_server import NameServer
from harness.programs import wait_until
from harness.routed_network import RoutedNetwork

REJOIN_TIMEOUT_S = 240


@pytest.mark.slow
def test_private_network_rejoins_without_bootstrap_names(stack, directory):
    names = [f"node{index}.example.test" for index in (1, 2, 3)]
    network = RoutedNetwork(stack, directory, [f"{name}:7400" for name in names])
    for index, name in enumerate(names, start=1):
        network.name_server.addresses[name] = f"10.{index}.0.2"
    for _ in range(8):
        network.add_node(files=NameServer.RESOLVER_FILES, first_octet=10)
    network.wait_for_convergence()
    time.sleep(40)  # The nodes store their contacts.
    for node in network.nodes[:3]:
        node.kill()
    if not IS_CONTROL:
        for name in names:
            del network.name_server.addresses[name]
    network.wait_for_convergence(network.nodes[3:])
    restarted = network.nodes[-1]
    restarted.stop()
    restarted.start()
    start_time = time.monotonic()
    try:
        wait_until(lambda: restarted.get_status().get("peer_count") == 4, REJOIN_TIMEOUT_S, "")
    except TimeoutError:
        raise BrokenPromiseError(
            f"{REJOIN_TIMEOUT_S} s after its restart: {restarted.describe_status()}"
        ) from None
    log_message(f"the node rejoined after {time.monotonic() - start_time:.0f} s")
