"""Regression: after a restore has lost a rotation, `wallet history` succeeds with no entries.

In the control, the nodes have free space, so they store the rotation's record.
"""

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_history_survives_lost_rotation(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip"))
    backup = network.create_backup()
    network.set_min_free_space("1M" if IS_CONTROL else "1000T")
    client.try_command("key", "rotate", "--retry-for", "3s")
    erase_log(network)
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("wallet", "history")
    assert_no_bug(
        outcome.exit_status == 0 and not outcome.output["entries"],
        f"wallet history lists no entries: {describe_outcome(outcome)}",
    )
    if not IS_CONTROL:
        assert outcome.get_error_code() == "not_found"
        network.set_min_free_space("1M")
        client.run_command("key", "rotate")
    assert client.run_command("wallet", "history")["entries"]
