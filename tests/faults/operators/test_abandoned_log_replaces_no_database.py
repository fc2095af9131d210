"""The log of a refused second upgrade from 0.3.0 (in RELEASE_0_3_BIN) must replace no database.

In the control, there is no second upgrade.
"""

import os
import time
from pathlib import Path

import pytest

from harness import programs
from harness.administration import restore_in_place, stop_for_upgrade
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug


@pytest.mark.slow
def test_abandoned_log_replaces_no_database(stack, directory):
    programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_3_BIN"])
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    old_backup = network.create_backup()
    stop_for_upgrade(network)
    network.start_ledgers()
    network.start_nodes()
    network.run_command("deposit", client.get_account(), 7, "--reference", "bank-1")
    network.run_command("backup", directory / "new-backup")

    # From here on, `serve` names the bootstrap nodes, as it does by default.
    network.replica_node_count = 3
    if not IS_CONTROL:
        restore_in_place(network, old_backup)
        for _ in range(3):
            network.wait_for_replicas()
            network.start_ledgers()

    for replica in network.log_replicas.daemons:
        replica.kill()
    network.stop_ledgers()
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    network.run_command("restore", directory / "new-backup")
    network.ledgers[0].start()
    time.sleep(5)
    for replica in network.log_replicas.daemons:
        replica.start()
    balance = client.get_balance()
    assert_no_bug(balance != BALANCE + 7, f"the balance is {balance}, expected {BALANCE + 7}")
