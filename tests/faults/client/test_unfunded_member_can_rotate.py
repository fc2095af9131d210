"""Regression: a member whose own account has never had a balance cannot lock an attacker out of the
team.

In the control, that account has a balance.
"""

import shutil

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def test_unfunded_member_can_rotate(stack, directory):
    network = start_network(stack, directory, 5)
    owner = network.create_client("owner", BALANCE if IS_CONTROL else 0)
    team = owner.run_command("team", "create", "Production")["account"]
    network.run_command("deposit", team, BALANCE, "--reference", "bank-1")
    attacker = Client(shutil.copytree(owner.home, directory / "stolen"))
    rotation = owner.try_command("key", "rotate")
    transfer = ("wallet", "transfer", network.create_client("attacker").get_account(), BALANCE)
    theft = attacker.try_command(*transfer, "--reference", "1", "--team", "Production")
    assert_no_bug(
        rotation.exit_status != 0 or theft.get_error_code() != "permission_denied",
        f"key rotate: {describe_outcome(rotation)}; transfer: {describe_outcome(theft)}",
    )
