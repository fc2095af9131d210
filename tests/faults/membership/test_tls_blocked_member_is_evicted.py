"""N10: a member whose new connections complete TCP but no TLS handshake leaves the tables.

In the control, the firewall drops the SYN instead.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.firewalled_cluster import FirewalledCluster, run_nft


@pytest.mark.parametrize("kind", ["direct", "relayed"])
@pytest.mark.slow
def test_tls_blocked_member_is_evicted(directory, kind):
    cluster = FirewalledCluster(directory)
    if kind == "relayed":
        cluster.block_inbound_dials(13)
    *others, victim = [cluster.add_node() for _ in range(14)]
    cluster.wait_until_active()
    client, victim_id = cluster.create_client("client"), victim.get_status()["node_id"]
    time.sleep(10)
    selector = "daddr" if kind == "direct" else "saddr"
    run_nft(
        f"add rule inet faults input ip {selector} {victim.ip} tcp dport 7400 "
        f"tcp flags & (syn|ack) == syn {'drop' if IS_CONTROL else 'ct mark set 1'}\n"
        "add rule inet faults input ct mark 1 meta length > 100 drop"
    )
    start_time = time.monotonic()
    outcome = client.try_command("put", cluster.create_file(16 << 20), "--verify")
    log_message("put:", outcome.exit_status)
    while time.monotonic() - start_time < 390:
        time.sleep(30)
        table_count = sum(
            any(peer["node_id"] == victim_id for peer in node.fetch_page("/peers")["peers"])
            for node in others
        )
        reachability = victim.get_status()["reachability"]
        log_message(
            f"{time.monotonic() - start_time:.0f} s: {table_count} tables, {reachability},",
            f"doctor {victim.try_command('doctor').exit_status}, {victim.describe_status()}",
        )
        if table_count == 0 or reachability != kind:
            break
    duration_s = time.monotonic() - start_time
    assert_no_bug(duration_s > 120, f"the blocked route was listed for {duration_s:.0f} s")
