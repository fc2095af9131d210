"""C33: if `key rotate` prints "Earlier recovery kits no longer work", an earlier kit cannot spend.

The kit is copied after a rotation that never reached the ledger. In the control, there is no such
attempt.
"""

import subprocess

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_rotation_disables_earlier_kit(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    if not IS_CONTROL:
        network.stop_ledgers()
        client.try_command("key", "rotate", "--retry-for", "2s")
        network.start_ledgers()
    client.run_command("put", write_random_file(directory / "first.mov"))
    earlier_kit = network.copy_recovery_kit(client)
    output = subprocess.check_output(client.build_command("key", "rotate"), text=True, timeout=120)

    other, _ = network.recover_client("other", earlier_kit)
    outcome = other.try_command("put", write_random_file(directory / "second.mov"))
    assert_no_bug(
        "Earlier recovery kits no longer work" in output and outcome.exit_status == 0,
        f"put with the earlier kit: {describe_outcome(outcome)}",
    )
