"""A ledger with `--listen IP` calls the nodes from that address, as a multi-homed host requires.

The nodes' port refuses the host's default source address. In the control, it accepts all.
"""

from harness.cluster import NODE_PORT, Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FIREWALL, run_nft

NODE_COUNT = 3


class MultiHomedCluster(Cluster):
    ledger_ip = "127.2.0.1"


def test_ledger_dials_from_its_listen_address(directory):
    run_nft(FIREWALL)
    if not IS_CONTROL:
        match = f"ip saddr 127.0.0.1 tcp dport {NODE_PORT}"
        run_nft(f"add rule inet faults input {match} reject with tcp reset")
    cluster = MultiHomedCluster(directory, ("--listen", f"{MultiHomedCluster.ledger_ip}:7300"))
    for _ in range(NODE_COUNT):
        cluster.add_node()
    cluster.wait_until_active()
    cluster.ledger.stop()
    cluster.ledger.start()

    reachable_count = cluster.run_ledger_command("status").get("reachable_node_count")
    assert_no_bug(
        reachable_count != NODE_COUNT, f"the census reached {reachable_count} of {NODE_COUNT} nodes"
    )
