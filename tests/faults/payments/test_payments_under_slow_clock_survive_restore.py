"""Payments from while the ledger's clock was behind must survive a restore with the log.

The backup is seconds old, and no replica fails.
"""

import pytest

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.ledger_clock import set_clock_offset, start_ledger_with_clock
from harness.programs import wait_until


@pytest.mark.known_bug
def test_payments_under_slow_clock_survive_restore(stack, directory):
    network = FaultNetwork(directory, stack)
    # The replicas start first, so that they keep the correct clock.
    network.log_replicas.prepare_serve_arguments()
    start_ledger_with_clock(network)
    network.add_nodes(7, "--positions", 16)
    network.wait_for_nodes()
    payer = network.create_client("payer", BALANCE)
    payer.run_command("put", write_random_file(directory / "first"))
    backup = network.create_backup()

    set_clock_offset(network, "+0" if IS_CONTROL else "-40d")
    upload = payer.run_command("put", write_random_file(directory / "second", 8 * MIB))
    require_condition(upload["paid_amount"] > 0, "the second upload is paid")
    set_clock_offset(network, "+0")
    network.create_client("other", BALANCE)
    expected_balance, expected_count = payer.get_balance(), network.count_payments()

    restore_in_place(network, backup)
    wait_until(
        lambda: payer.try_command("wallet", "balance").exit_status == 0, 120, "accounts are served"
    )
    is_restore_pending = network.run_command("status")["is_restore_pending"]
    network.run_command("reconcile", "--no-payouts")
    balance, payment_count = payer.get_balance(), network.count_payments()
    assert_no_bug(
        (balance, payment_count) != (expected_balance, expected_count),
        f"after restore and reconcile the ledger has {payment_count} of {expected_count} payments, "
        f"and the balance {balance}, expected {expected_balance}; is_restore_pending was "
        f"{is_restore_pending}",
    )
