"""Regression: a joiner whose transfers all stall becomes active without its chunks, signs quotes,
and stays a member.

A firewall rule drops the joiner's inbound packets beyond 4,000 bytes, as a path MTU black hole
does, so only small messages reach it. The control leaves that rule out.
"""

import os
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster, run_nft
from harness.footage import MIB

REPAIR_DEADLINE_S = 600


@pytest.mark.slow
def test_stalled_joiner_stays_inactive(directory):
    cluster = FirewalledCluster(directory)
    for _ in range(9):
        cluster.add_node()
    cluster.wait_until_active()
    client, source = cluster.create_client("client"), cluster.directory / "clip"
    source.write_bytes(os.urandom(20 * MIB))
    client.run_command("put", source, "--verify")
    if not IS_CONTROL:
        run_nft("add rule inet faults input ip daddr 10.77.10.1 meta length > 4000 drop")
    joiner, start_time = cluster.add_node(), time.monotonic()
    while True:
        time.sleep(5)
        status, holders, elapsed_s = (
            joiner.get_status(),
            cluster.map_holders(),
            time.monotonic() - start_time,
        )
        members = cluster.map_members(holders)
        owed = [address for address in holders if joiner.index in members[address]]
        absent_count = sum(joiner.index not in holders[address] for address in owed)
        if absent_count or status.get("position_count") == 16 or elapsed_s > REPAIR_DEADLINE_S:
            break
    source.write_bytes(os.urandom(4 * MIB))
    client.run_command("put", source)
    quote_count = joiner.get_status()["quote_count"]
    assert_no_bug(
        absent_count > 0,
        f"after {elapsed_s:.0f} s the joiner has {status['position_count']} active positions and "
        f"lacks {absent_count} of the "
        f"{len(owed)} chunks of which it is a member; it then signed {quote_count} quotes",
    )
