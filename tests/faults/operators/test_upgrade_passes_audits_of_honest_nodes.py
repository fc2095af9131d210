"""Regression: while the upgrade moves the copies, audits count intact chunks as missing and fail
honest nodes. In the control the nodes have no download limit, so the move ends before the audits.
"""

import time

import pytest

from harness.administration import select_released_programs, stop_for_upgrade
from harness.fault_network import wait_for_active_nodes
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network

OBSERVATION_S = 25


@pytest.mark.slow
def test_upgrade_passes_audits_of_honest_nodes(directory):
    select_released_programs()
    with create_ledger_network(directory, epoch_s=15) as network:
        network.start_ledgers()
        network.add_nodes(40)
        client = network.create_client("client", 10**9)
        client.run_command("put", write_random_file(directory / "clip", 60 << 20), "--verify")
        stop_for_upgrade(network)
        for node in network.nodes:
            node.command += [] if IS_CONTROL else ["--download-limit", "64K"]
            node.start()
        wait_for_active_nodes(network)
        network.start_ledgers("--audit-interval", "0.1s")
        time.sleep(OBSERVATION_S)
        status = network.run_command("status")
        failed_count = sum(
            row["failed_audit_count"] for row in network.run_command("nodes")["nodes"]
        )
        assert_no_bug(
            failed_count > 0 or status["missing_share"] > 0,
            f"missing_share {status['missing_share']}, {failed_count} failed audits, "
            f"copy_histogram {status['copy_histogram']}",
        )
