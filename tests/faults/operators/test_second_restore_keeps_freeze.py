"""A freeze survives a second restore, also if the first one took deposits while nodes were down.

In the control, the nodes run during the deposits.
"""

import time

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until


def test_second_restore_keeps_freeze(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    account = client.get_account()
    backup = network.create_backup()
    network.run_command("freeze", account)
    if not IS_CONTROL:
        network.stop_nodes()
    restore_in_place(network, backup)
    for _ in range(10):
        network.run_command("deposit", account, BALANCE, "--reference", "client")
    if not IS_CONTROL:
        network.start_nodes()
    wait_until(lambda: client.try_command("wallet", "balance").exit_status == 0, 60, "catch-up")
    time.sleep(2)

    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("put", write_random_file(directory / "clip"))
    assert_no_bug(
        outcome.exit_status == 0, f"the frozen account's put: {describe_outcome(outcome)}"
    )
