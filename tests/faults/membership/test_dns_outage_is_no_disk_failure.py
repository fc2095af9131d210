"""Regression: name lookups occupy all of a node's disk threads, so a DNS outage counts as a failed
disk.

The network file names a ledger and five bootstrap nodes. The nodes' two name servers stop
answering; the control omits that. The client resolves the names from its hosts file, and all nodes,
disks and links work throughout.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.name_server import NameServer
from harness.routed_network import RoutedNetwork

OUTAGE_DURATION_S = 420


@pytest.mark.slow
def test_dns_outage_is_no_disk_failure(stack, directory):
    bootstrap = [f"node{index}.example.test:7400" for index in range(1, 6)]
    network = RoutedNetwork(stack, directory, bootstrap, "ledger.example.test:7000")
    for _ in range(7):
        network.add_node(files=NameServer.RESOLVER_FILES)
    network.wait_for_convergence()
    link, content = network.upload_file("clip", 3 << 20)
    network.name_server.is_silent = not IS_CONTROL
    start_time = time.monotonic()
    errors, durations = [], []
    while time.monotonic() - start_time < OUTAGE_DURATION_S:
        read_start_time = time.monotonic()
        if error := network.try_download(link, content):
            errors.append(error)
            log_message(error)
        durations.append(time.monotonic() - read_start_time)
        time.sleep(3)
    counts = [node.log_path.read_text().count("the disk failed") for node in network.nodes]
    assert_no_bug(
        any(counts) or bool(errors),
        f"{sum(map(bool, counts))} of 7 nodes declared a healthy disk failed and withdrew all "
        f"positions ({sum(counts)} times); {len(errors)} of {len(durations)} reads failed, and the "
        f"longest took {max(durations):.1f} s",
    )
