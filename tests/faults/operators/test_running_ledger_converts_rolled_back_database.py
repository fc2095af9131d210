"""A running ledger serves again after its PostgreSQL host returns to a snapshot of 0.4.0.

That release is in RELEASE_0_4_BIN. In the control, the snapshot follows the conversion.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY
from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file


@pytest.mark.slow
def test_running_ledger_converts_rolled_back_database(stack, directory):
    primary, copy = (DatabaseServer(stack, directory / "database", port) for port in (5433, 5434))
    primary.create_cluster()
    primary.start_server()
    programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_4_BIN"])
    network = start_network(stack, directory, 7, ("--database", primary.get_url()), 3)
    network.wait_for_replicas()
    client = network.create_client("client", BALANCE)
    if not IS_CONTROL:
        copy.copy_cluster(primary)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.start_ledgers()
    if IS_CONTROL:
        copy.copy_cluster(primary)
    client.run_command("put", write_random_file(directory / "first"))

    primary.stop_server()
    copy.port = primary.port
    copy.start_server()
    put = ("put", write_random_file(directory / "second"), "--retry-for", "45s")
    outcome = client.try_command(*put)
    network.start_ledgers()
    require_condition(client.try_command(*put).exit_status == 0, "a restart ends the outage")
    assert_no_bug(outcome.exit_status != 0, f"put prints {outcome.output.get('error')}")
