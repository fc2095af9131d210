"""Regression: revoked nodes stay relays, so nodes and clients keep dialling them and sending them
chunks.

A node behind NAT has three relays among twelve dialable nodes. Those three are revoked. With
The control, three other nodes are revoked.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.routed_network import RoutedNetwork

REPLACEMENT_TIMEOUT_S = 240


@pytest.mark.slow
def test_revoked_relay_is_replaced(stack, directory):
    network = RoutedNetwork(stack, directory, [f"11.{index}.0.2:7400" for index in (1, 2, 3, 4)])
    dialable = [network.add_node(positions=1) for _ in range(12)]
    network.wait_for_convergence()
    relayed = network.add_node(is_behind_nat=True, positions=64)
    network.wait_for_convergence()
    relays = relayed.wait_for_status(lambda status: status["relay_count"] == 3, "relays")["relays"]
    revoked = [node for node in dialable if (f"{node.address}:7400" in relays) != IS_CONTROL][-3:]
    for node in revoked:
        network.run_ledger_command("revoke-node", node.get_status()["node_id"])
    network.wait_for_convergence([node for node in network.nodes if node not in revoked])
    log_message("all nodes have evicted the revoked nodes")
    time.sleep(REPLACEMENT_TIMEOUT_S)
    network.log_statuses(revoked)

    def count_relayed_bytes():
        return sum(node.get_status()["relayed_payload_bytes"] for node in revoked)

    first_byte_count = count_relayed_bytes()
    addresses = ", ".join(node.address for node in revoked)
    network.add_fault_rule(f"ip daddr {{ {addresses} }} tcp dport 7400 tcp flags == syn counter")
    for index in range(4):
        link, content = network.upload_file(f"clip-{index}", 3 << 20)
        if error := network.try_download(link, content):
            raise RuntimeError(error)
    rules = network.internet.run_script("nft list chain inet faults forward")
    dial_count = int(rules.split("packets ")[1].split()[0])
    relays = relayed.get_status()["relays"]
    relay_count = sum(f"{node.address}:7400" in relays for node in revoked)
    assert_no_bug(
        relay_count > 0,
        f"{REPLACEMENT_TIMEOUT_S} s after their eviction, {relay_count} revoked nodes are relays; "
        f"during 4 uploads and downloads they were dialled {dial_count} times and relayed "
        f"{count_relayed_bytes() - first_byte_count} chunk bytes",
    )
