"""`leave` must not release a log replica only because the ledger has been silent for 2 minutes."""

import subprocess
import time

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command

OUTAGE_S = 125


@pytest.mark.slow
def test_leave_keeps_replica_during_ledger_outage(stack, directory):
    network = start_network(stack, directory, replica_node_count=3)
    network.wait_for_replicas()
    if not IS_CONTROL:
        network.stop_ledgers()
        time.sleep(OUTAGE_S)

    command = build_command("larkspur-node", "leave", "--data-dir", network.get_data_directory(0))
    try:
        leave = subprocess.run(command, capture_output=True, text=True, timeout=45)
    except subprocess.TimeoutExpired:
        # Waiting for the ledger is correct.
        return
    assert_no_bug(
        leave.returncode == 0,
        f"`leave` on a replica exits with {leave.returncode}: {leave.stdout}{leave.stderr[-300:]}",
    )
