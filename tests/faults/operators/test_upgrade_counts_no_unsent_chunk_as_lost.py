"""Regression: after the upgrade, `status` and `at-risk` report the prepaid chunks of an upload that
was cancelled under 0.1.0 as lost. In the control the upload is cancelled after the upgrade.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from harness import programs
from harness.administration import select_released_programs, stop_for_upgrade
from harness.devnet import Client
from harness.fault_network import wait_for_active_nodes
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.programs import wait_until

BALANCE = 10**9


def cancel_upload(client: Client, path: Path) -> None:
    with client.start_command("put", write_random_file(path, 64 << 20)) as process:
        wait_until(lambda: client.get_balance() < BALANCE, 60, "the upload has paid")
        process.send_signal(signal.SIGINT)
        process.communicate()


@pytest.mark.slow
@pytest.mark.parametrize(
    "converting_releases",
    [
        pytest.param([], id="direct"),
        pytest.param(["PREVIOUS_BIN"], id="by_0_2"),
        pytest.param(
            ["PREVIOUS_BIN", "RELEASE_0_3_BIN"], id="by_0_2_and_0_3", marks=pytest.mark.known_bug
        ),
    ],
)
def test_upgrade_counts_no_unsent_chunk_as_lost(directory, converting_releases):
    select_released_programs()
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(7, "--download-limit", "512K")
        client = network.create_client("client", BALANCE)
        if not IS_CONTROL:
            cancel_upload(client, directory / "clip")
        stop_for_upgrade(network)
        for variable in converting_releases:
            programs.PROGRAM_DIRECTORY = Path(os.environ[variable])
            network.start_ledgers()
            stop_for_upgrade(network)
        network.start_ledgers()
        for node in network.nodes:
            node.start()
        wait_for_active_nodes(network)
        if IS_CONTROL:
            cancel_upload(client, directory / "clip")
        time.sleep(20)
        report, status = network.run_command("at-risk"), network.run_command("status")
        if report["missing_count"] + report["unsent_count"] + report["undetermined_count"] == 0:
            raise RuntimeError("the cancelled upload has left no prepaid chunk")
        assert_no_bug(
            report["missing_count"] > 0
            or sum(chunk["is_undetermined"] for chunk in report["chunks"])
            != report["undetermined_count"],
            f"missing_count {report['missing_count']}, unsent_count {report['unsent_count']}, "
            f"at_risk_share {status['at_risk_share']}",
        )
