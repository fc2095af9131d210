"""Regression: a node that lacked CPU time just before it hung (SIGSTOP) stays in its section's
tables beyond 60 s.

The control leaves the CPU starvation out.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster


@pytest.mark.slow
def test_starved_then_stopped_node_is_evicted(directory):
    cluster = FirewalledCluster(directory)
    *survivors, victim = [cluster.add_node() for _ in range(10)]
    cluster.wait_until_active()
    victim_id = victim.get_status()["node_id"]
    time.sleep(20)
    # As a CPU quota does, this lets the node run for 10 ms in each 700 ms.
    end_time = time.monotonic() + (0 if IS_CONTROL else 60)
    while time.monotonic() < end_time:
        victim.pause()
        time.sleep(0.7)
        victim.resume()
        time.sleep(0.01)

    def count_tables():
        return sum(
            any(peer["node_id"] == victim_id for peer in node.fetch_page("/peers")["peers"])
            for node in survivors
        )

    if count_tables() != len(survivors):
        raise RuntimeError("the node was evicted before it was stopped")
    print("announced overload:", "overloaded" in victim.log_path.read_text())
    victim.pause()
    stop_time = time.monotonic()
    time.sleep(65)
    table_count = count_tables()
    while count_tables() and time.monotonic() - stop_time < 300:
        time.sleep(2)
    duration_s = time.monotonic() - stop_time
    assert_no_bug(
        table_count > 0,
        f"65 s after SIGSTOP the node was in {table_count} of 9 tables, and in {count_tables()} "
        f"after {duration_s:.0f} s",
    )
