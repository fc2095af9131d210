"""A `put` that starts during a restart of the nodes and the log replicas waits for them.

In the control, the log replicas keep running.
"""

import contextlib
import subprocess

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

OUTAGE_S = 30


@pytest.mark.slow
def test_put_waits_for_log_replicas(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    daemons = [*(() if IS_CONTROL else network.log_replicas.daemons), *network.nodes]
    for daemon in daemons:
        daemon.kill()
    process = client.start_command("put", write_random_file(directory / "clip"))
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(OUTAGE_S)
    assert_no_bug(process.returncode, f"put exited with {process.returncode} within {OUTAGE_S} s")
    for daemon in daemons:
        daemon.start()
    assert process.wait(300) == 0
