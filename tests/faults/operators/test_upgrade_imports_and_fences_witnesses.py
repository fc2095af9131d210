"""A ledger of 0.3.0 (in RELEASE_0_3_BIN) is upgraded on a disk that lacks its last changes."""

import os
import shutil
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY
from harness.fault_network import wait_for_active_nodes
from harness.fault_test import assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.ledger import create_ledger_network


@pytest.mark.slow
def test_upgrade_imports_and_fences_witnesses(stack: ExitStack, directory: Path) -> None:
    old_programs = Path(os.environ["RELEASE_0_3_BIN"])
    programs.PROGRAM_DIRECTORY = old_programs
    network = stack.enter_context(create_ledger_network(directory))
    network.start_ledgers()
    network.add_nodes(5)
    for node in network.nodes[:3]:
        node.stop()
        node.command[0] = str(CURRENT_PROGRAM_DIRECTORY / "larkspur-node")
        node.start()
    wait_for_active_nodes(network)
    client = network.create_client("client", 10**6)
    network.run_command("status")
    network.stop_ledgers()
    snapshot = shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.start_ledgers()
    network.run_command("deposit", client.get_account(), 7, "--reference", "bank-1")
    client.run_command("put", write_random_file(directory / "first"))
    expected_balance = client.get_balance()

    def serve_snapshot(program_directory: Path) -> None:
        network.stop_ledgers()
        shutil.rmtree(network.ledger_directory)
        shutil.copytree(snapshot, network.ledger_directory)
        programs.PROGRAM_DIRECTORY = program_directory
        network.start_ledgers()

    # The first upgrade reads the witnesses, and the second one the log.
    for name in ("second", "third"):
        serve_snapshot(CURRENT_PROGRAM_DIRECTORY)
        balance = client.get_balance()
        assert_no_bug(balance != expected_balance, f"{balance} instead of {expected_balance}")
        client.run_command("put", write_random_file(directory / name))
        expected_balance = client.get_balance()

    serve_snapshot(old_programs)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    time.sleep(10)
    outcome = client.try_command("wallet", "balance")
    assert_no_bug("catching up" not in outcome.stderr, describe_outcome(outcome))
