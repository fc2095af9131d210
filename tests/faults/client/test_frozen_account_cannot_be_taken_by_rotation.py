"""A copy of the home cannot take a frozen account away from the holder of its kit.

In the control, the copy does not rotate the secret.
"""

import shutil

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_frozen_account_cannot_be_taken_by_rotation(stack, directory):
    network = start_network(stack, directory)
    owner = network.create_client("owner", BALANCE)
    owner.run_command("put", write_random_file(directory / "clip"))
    kit = network.copy_recovery_kit(owner)
    copy = Client(shutil.copytree(owner.home, directory / "copy"))
    network.run_command("freeze", owner.get_account())
    rotation = "not run" if IS_CONTROL else describe_outcome(copy.try_command("key", "rotate"))
    recovered, recovery = network.recover_client("recovered", kit)
    upload_count = len(recovered.try_command("ls").output.get("entries", []))
    assert_no_bug(
        upload_count != 1,
        f"the copy's rotation after the freeze: {rotation}; the owner's kit: "
        f"{describe_outcome(recovery)}, "
        f"{upload_count} uploads; the owner's ls: {describe_outcome(owner.try_command('ls'))}",
    )
