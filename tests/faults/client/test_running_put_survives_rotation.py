"""Regression: `key rotate` ends a running `put` of the same home with a permanent error.

In the control, the key is not rotated.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_running_put_survives_rotation(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    clip = write_random_file(directory / "clip", 10 * MIB)
    process = network.start_command(client, "put", clip, "--bwlimit", "1M")
    wait_until(network.count_payments, 60, "the first payment")
    if not IS_CONTROL:
        client.run_command("key", "rotate")
    outcome = network.wait_for_outcome(process)
    require_condition(client.try_command("put", clip).exit_status == 0, "a repeated put succeeds")
    assert_no_bug(outcome.exit_status not in (0, 75), f"put: {describe_outcome(outcome)}")
