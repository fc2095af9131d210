"""Regression: an upgraded former log replica could not leave while the ledger ran 0.4.0.

The programs of that release are in RELEASE_0_4_BIN. In the control, the ledger is upgraded too.
"""

import os
import time
from pathlib import Path

import pytest

from harness import ledger
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import build_command, run_json_command

# A node counts as a replica for 120 s after its last append.
REMOVAL_DELAY_S = 150


def build_mixed_command(program, *arguments):
    command = build_command(program, *arguments)
    if program == "larkspur-ledger" and not IS_CONTROL:
        command[0] = str(Path(os.environ["RELEASE_0_4_BIN"], program))
    return command


@pytest.mark.skipif("RELEASE_0_4_BIN" not in os.environ, reason="needs release 0.4.0")
@pytest.mark.slow
def test_removed_replica_leaves_under_ledger_of_release_0_4(stack, directory, monkeypatch):
    monkeypatch.setattr(ledger, "build_command", build_mixed_command)
    network = start_network(stack, directory, replica_node_count=3)
    network.wait_for_replicas()
    network.run_command("replica", "add", network.get_node_endpoint(3))
    network.wait_for_replicas()
    network.run_command("replica", "remove", network.get_node_endpoint(2))
    time.sleep(REMOVAL_DELAY_S)

    arguments = ("leave", "--data-dir", network.get_data_directory(2), "--timeout", "40s")
    outcome = run_json_command(build_command("larkspur-node", *arguments))
    assert_no_bug(
        outcome.exit_status != 0 and outcome.output["is_log_replica"],
        f"leave on the removed replica: {describe_outcome(outcome)} {outcome.output.get('error')}",
    )
