"""C8: `put --into` and `get NAME` fetch a catalog record that live nodes hold, and retry for it.

In the controls, the other home writes no record after the backup.
"""

import time

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_clips
from harness.programs import wait_until


@pytest.fixture
def account(stack, directory):
    network = start_network(stack, directory, 5)
    laptop = network.create_client("laptop", BALANCE)
    laptop.run_command("put", write_clips(directory / "A", "a.mov"), "--into", "Film")
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(laptop))
    return network, laptop, editor, network.create_backup()


def test_running_put_fetches_absent_record(account, directory):
    network, laptop, editor, backup = account
    payment_count = network.count_payments()
    card = write_clips(directory / "C", "c.mov", size=20 * MIB)
    process = network.start_command(editor, "put", card, "--into", "Film", "--bwlimit", "1M")
    wait_until(lambda: network.count_payments() > payment_count, 30, "a chunk is paid")
    if not IS_CONTROL:
        laptop.run_command("put", write_clips(directory / "B", "b.mov"))
    erase_log(network)
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    require_condition(process.poll() is None, "put runs during the restore")
    outcome = network.wait_for_outcome(process)
    assert_no_bug(outcome.exit_status, f"all nodes are up: {outcome.output.get('error')}")


@pytest.mark.slow
def test_absent_record_is_retried(account, directory):
    network, laptop, editor, backup = account
    if not IS_CONTROL:
        laptop.run_command("put", write_clips(directory / "B", "b.mov"))
    erase_log(network)
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    network.stop_nodes()
    commands = [
        ("put", write_clips(directory / "C", "c.mov"), "--into", "Film"),
        ("get", "Film", directory / "copy"),
    ]
    processes = [network.start_command(editor, *words, "--retry-for", "5m") for words in commands]
    time.sleep(15)
    network.start_nodes()
    errors = [network.wait_for_outcome(process).output.get("error") for process in processes]
    assert_no_bug(any(errors), f"after an outage of 15 s: {errors}")
