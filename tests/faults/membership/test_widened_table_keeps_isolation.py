"""A minority that widens its table counts the other section's nodes, and so ends its isolation.

Two sections have 37 nodes each. A partition leaves 15 of each with the ledger and the client. They
have lost 59% of their section, so they must refuse uploads for 5 minutes. In the control, the same
nodes form one section.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.routed_layouts import count_siblings, is_attesting, poll_until, start_two_halves

MINORITY_COUNT = 15
# Counted from the partition, which precedes the evictions that start the 300 s.
ISOLATION_DURATION_S = 290


def cut_off_nodes(network, nodes):
    """Separates `nodes` from all other nodes, the client and the ledger."""
    addresses = "{ " + ", ".join(node.address for node in nodes) + " }"
    network.add_fault_rule(f"ip saddr {addresses} ip daddr != {addresses} drop")
    network.add_fault_rule(f"ip daddr {addresses} ip saddr != {addresses} drop")
    network.internet.run_script(f"""
        nft 'add chain inet faults input {{ type filter hook input priority 0; }}'
        nft 'add rule inet faults input ip saddr {addresses} drop'""")


@pytest.mark.slow
def test_widened_table_keeps_isolation(stack, directory):
    network = start_two_halves(stack, directory, section_depth=0 if IS_CONTROL else 1)
    network.upload_file("first-clip", 1000)
    minority = network.nodes[: 2 * MINORITY_COUNT]

    cut_off_nodes(network, network.nodes[2 * MINORITY_COUNT :])
    start_time = time.monotonic()
    log_message("the partition has begun")
    require_condition(
        poll_until(lambda: all(count_siblings(node) < len(minority) for node in minority), 150),
        "the minority has evicted the other side",
    )
    log_message("the minority has evicted the other side")
    saved_time_s = None
    while saved_time_s is None and time.monotonic() - start_time < ISOLATION_DURATION_S - 15:
        time.sleep(5)
        if attesting_count := sum(map(is_attesting, minority)):
            log_message(f"{attesting_count} nodes attest")
            path = directory / f"clip-{time.monotonic_ns()}"
            path.write_text(path.name)
            outcome = network.try_client_command("put", path, "--retry-for", "10s")
            if outcome.exit_status == 0:
                saved_time_s = round(time.monotonic() - start_time)
    assert_no_bug(
        saved_time_s is not None and saved_time_s < ISOLATION_DURATION_S,
        f"{sum(map(is_attesting, minority))} of {len(minority)} nodes of the minority attest; "
        f"seconds from the partition to the first saved file: "
        f"{saved_time_s}, expected at least 300",
    )
