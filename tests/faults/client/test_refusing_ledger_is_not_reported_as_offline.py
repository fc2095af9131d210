"""`put` neither reports an offline computer nor waits 12 hours while the ledger refuses it.

All nodes stop, so the ledger has no log replica. In the control, the replicas are other processes.
"""

import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file

# Exceeds two probes of the connectivity.
OBSERVATION_DURATION_S = 100


@pytest.mark.slow
def test_refusing_ledger_is_not_reported_as_offline(stack, directory):
    network = start_network(stack, directory, 5, replica_node_count=0 if IS_CONTROL else 3)
    client = network.create_client("client", BALANCE)
    network.stop_nodes()
    clip = write_random_file(directory / "clip")
    process = network.start_command(client, "put", clip, "--progress", "json", "--retry-for", "5m")
    time.sleep(OBSERVATION_DURATION_S)
    progress = network.read_stderr(process).decode()
    require_condition(process.poll() is None, "put still retries")
    assert_no_bug("is offline" in progress, f"the last progress: {progress.splitlines()[-1]}")
    network.start_nodes()
    network.wait_for_outcome(process).require_success()
