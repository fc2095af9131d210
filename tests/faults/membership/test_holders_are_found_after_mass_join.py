"""Regression: after a mass join, readers no longer ask the old holders in another section.

A network with section_depth 1 starts with five nodes, whose ids are all in section 0, so they also
store section 1's chunks. Their upload_limit stands for a large store. Then 78 nodes join, and `get`
runs a minute later. No node fails. In the control the network has section_depth 0.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.programs import wait_until
from harness.routed_network import RoutedNetwork

FILE_COUNT = 30
READ_COUNT = 6


@pytest.mark.slow
def test_holders_are_found_after_mass_join(stack, directory):
    network = RoutedNetwork(stack, directory, section_depth=0 if IS_CONTROL else 1)
    identities = network.register_identities(43)
    old_nodes = [network.add_node(data_dir=identities[0].pop()) for _ in range(5)]
    network.wait_for_convergence()
    addresses, files = set(), []
    for index in range(FILE_COUNT):
        link, content = network.upload_file(f"clip-{index}", 1_000_000)
        wait_until(lambda: len({tuple(n.list_chunks()) for n in old_nodes}) == 1, 60, "all copies")
        new_addresses = set(old_nodes[0].list_chunks()) - addresses
        files.append((link, content, new_addresses))
        addresses |= new_addresses
    for node in old_nodes:
        node.stop()
        node.settings["upload_limit"] = "64K"
        node.start()
        network.wait_for_convergence()
    new_nodes = [
        network.add_node(data_dir=identities[section].pop(), starts=False)
        for section in [0, 1] * 38 + [1, 1]
    ]
    for node in new_nodes:
        node.start()
    time.sleep(60)
    unmoved = addresses.difference(*(node.list_chunks() for node in new_nodes))
    unmoved = {address for address in unmoved if address >= "8"}
    network.log_statuses(old_nodes)
    log_message(f"{len(unmoved)} chunks of the upper half are only on the old nodes")
    files.sort(key=lambda file: len(file[2] & unmoved), reverse=True)
    with ThreadPoolExecutor(READ_COUNT) as executor:
        errors = list(
            executor.map(lambda file: network.try_download(*file[:2]), files[:READ_COUNT])
        )
    for error in errors:
        log_message("get:", error or "succeeded")
    holder_count = sum(addresses <= set(node.list_chunks()) for node in old_nodes)
    failure_count = sum("'unavailable'" in (error or "") for error in errors)
    assert_no_bug(
        failure_count > 0,
        f"{holder_count} active nodes store all {len(addresses)} chunks, and {failure_count} of "
        f"{READ_COUNT} files are `unavailable`",
    )
