"""Only the ledger is upgraded from 0.4.0 (in RELEASE_0_4_BIN), whose nodes stay its replicas.

A backup of 0.4.0 then replays the entries of both releases.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, restore_in_place
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.programs import wait_until


@pytest.mark.slow
def test_replicas_of_release_0_4_serve_upgraded_ledger(directory, monkeypatch):
    monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", Path(os.environ["RELEASE_0_4_BIN"]))
    with create_ledger_network(directory) as network:
        network.replica_node_count = 3
        network.start_ledgers()
        network.add_nodes(7)
        network.wait_for_replicas()
        client = network.create_client("client", 10**9)
        network.run_command("backup", directory / "backup")
        client.run_command("put", write_random_file(directory / "before", 1 << 20))

        network.stop_ledgers()
        programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
        network.start_ledgers()
        client.run_command("put", write_random_file(directory / "after", 1 << 20))
        network.create_client("second", 5)
        network.run_command("payout", "--reference", "first")
        expected_accounts = network.run_command("accounts")

        restore_in_place(network, directory / "backup")
        wait_until(lambda: network.run_command("status")["log_state"] == "writing", 60, "it writes")
        assert network.run_command("accounts") == expected_accounts
        assert not network.run_command("status")["is_restore_pending"]
        network.run_command("check")
        network.wait_for_replicas()
