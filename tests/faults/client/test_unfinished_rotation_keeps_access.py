"""After a failed `key rotate`, the newest recovery kit still brings back links and balance.

In the control, the nodes stay up, so the rotation succeeds.
"""

import shutil

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_unfinished_rotation_keeps_access(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip"), "--verify")
    if not IS_CONTROL:
        network.stop_nodes()
    rotation = client.try_command("key", "rotate", "--retry-for", "10s")
    print(rotation.output)
    kit = network.copy_recovery_kit(client)
    shutil.rmtree(client.home)
    if not IS_CONTROL:
        network.start_nodes()
    recovered, recovery = network.recover_client("recovered", kit)
    listing, balance = recovered.try_command("ls"), recovered.try_command("wallet", "balance")
    upload_count = len(listing.output.get("entries", []))
    assert_no_bug(
        upload_count != 1 or balance.exit_status != 0,
        f"rotate: {describe_outcome(rotation)}; init with the newest kit: "
        f"{describe_outcome(recovery)}; "
        f"ls: {describe_outcome(listing)}, {upload_count} uploads; balance: "
        f"{describe_outcome(balance)}",
    )
