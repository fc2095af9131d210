"""Regression: `reconcile` can never import a payout of 0.1.0 whose reference differs from an
earlier one only in letter case. In the control the references differ in more.
"""

import pytest

from harness.administration import restore_in_place, select_released_programs, stop_for_upgrade
from harness.devnet import Client
from harness.fault_network import wait_for_active_nodes
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.programs import wait_until


@pytest.mark.slow
def test_released_payout_case_does_not_block_reconcile(directory):
    references = ("march", "April" if IS_CONTROL else "March")
    select_released_programs()
    with create_ledger_network(directory, epoch_s=1) as network:
        network.start_ledgers("--audit-interval", "0.1s")
        network.add_nodes(5)
        volunteer, payer = Client(directory / "operator0"), network.create_client("payer", 10**9)
        payer.run_command("put", write_random_file(directory / "clip", 1000))
        network.run_command("backup", directory / "backup")
        for reference in references:
            wait_until(volunteer.get_balance, 60, "the nodes have earned")
            network.run_command("payout", "--reference", reference)
        stop_for_upgrade(network)
        restore_in_place(network, directory / "backup")
        for node in network.nodes:
            node.start()
        wait_for_active_nodes(network)
        outcome = network.try_command("reconcile", "--last-payout", references[-1])
        assert_no_bug(
            outcome.exit_status != 0, f"`reconcile`: {outcome.output.get('error', 'succeeded')}"
        )
