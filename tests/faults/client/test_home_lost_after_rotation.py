"""An account stays recoverable if its home is lost after `key rotate`, before its kit is copied.

In the control, the kit is copied after the rotation.
"""

import shutil

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug


@pytest.mark.known_bug
def test_home_lost_after_rotation(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    kit = network.copy_recovery_kit(client)
    client.run_command("key", "rotate")
    if IS_CONTROL:
        kit = network.copy_recovery_kit(client)
    shutil.rmtree(client.home)
    _, outcome = network.recover_client("recovered", kit)
    assert_no_bug(outcome.exit_status != 0, f"init --recovery-key: {outcome.output.get('error')}")
