"""C31: the kit that a failed `key rotate` tells the user to keep works after the repeated command.

In the control, the first attempt fails because the ledger is down, not because the nodes are.
"""

import shutil

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file


def test_repeated_rotation_keeps_advised_kit_valid(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "before"), "--verify")
    network.stop_ledgers() if IS_CONTROL else network.stop_nodes([2, 3, 4])
    first = client.try_command("key", "rotate", "--retry-for", "3s")
    require_condition(first.exit_status == 75, "the first attempt fails temporarily")
    kept_kit = shutil.copy(client.kit_copy_path, directory / "kit-in-safe")
    network.start_ledgers() if IS_CONTROL else network.start_nodes([2, 3, 4])
    second = client.run_command("key", "rotate")
    client.run_command("put", write_random_file(directory / "after"), "--verify")
    _, recovery = network.recover_client("new", kept_kit)
    assert_no_bug(
        recovery.output.get("upload_count") != 2,
        f"first: {first.output['error']['message']}; is_resumed: {second['is_resumed']}; "
        f"recovery from the kept kit: {describe_outcome(recovery)}",
    )
