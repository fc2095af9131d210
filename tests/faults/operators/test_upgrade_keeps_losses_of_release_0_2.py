"""Chunks that a census of 0.2.0 has seen, and that are lost before the upgrade, count as lost.

In the control, the current programs run from the start.
"""

import os
import shutil
from pathlib import Path

import pytest

from harness import programs
from harness.administration import stop_for_upgrade
from harness.fault_network import BALANCE, wait_for_active_nodes
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.formats import execute_sql
from harness.ledger import create_ledger_network
from harness.programs import wait_until

NODE_COUNT = 5


@pytest.mark.slow
@pytest.mark.known_bug
def test_upgrade_keeps_losses_of_release_0_2(directory):
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(NODE_COUNT)
        client = network.create_client("client", BALANCE)
        client.run_command("put", write_random_file(directory / "clip", 4 * MIB))

        def count_rows(table):
            database = network.ledger_directory / "ledger.sqlite"
            return execute_sql(database, f"SELECT COUNT(*) FROM {table}")[0][0]

        wait_until(lambda: count_rows("unconfirmed_payments") == 0, 120, "a census sees the chunks")
        stop_for_upgrade(network)
        for index in range(NODE_COUNT):
            shutil.rmtree(network.get_data_directory(index) / "chunks")
        network.start_ledgers()
        for node in network.nodes:
            node.start()
        wait_for_active_nodes(network)
        report = network.run_command("at-risk")
        payment_count = count_rows("payments")
        require_condition(len(report["chunks"]) == payment_count > 0, "no chunk has a copy")
        assert_no_bug(
            report["missing_count"] != payment_count,
            f"of {payment_count} lost chunks, {report['undetermined_count']} are undetermined",
        )
