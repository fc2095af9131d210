"""C31, C34: two `key rotate` commands of one home leave a valid home and a valid kit copy.

One fsync of the first command takes 3 s. In the control, the second command starts afterwards.
"""

import subprocess
import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


@pytest.mark.parametrize("sync_number", [6, 23], ids=["secret", "copy"])
def test_concurrent_rotations_leave_valid_kit(stack, directory, sync_number):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    delay = f"inject=fsync:delay_enter=3000000:when={sync_number}"
    tracer = ["strace", "-o", "/dev/null", "-e", "trace=fsync", "-e", delay]
    command = [*tracer, *client.build_command("key", "rotate")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as first:
        first.wait() if IS_CONTROL else time.sleep(1.5)
        outcomes = {"second": client.try_command("key", "rotate")}
    outcomes["ls"] = client.try_command("ls")
    outcomes["recovery"] = network.recover_client("new", client.kit_copy_path)[1]
    assert_no_bug(
        outcomes["ls"].exit_status or outcomes["recovery"].exit_status,
        f"first: status {first.returncode}; "
        + "; ".join(f"{name}: {describe_outcome(outcome)}" for name, outcome in outcomes.items()),
    )
