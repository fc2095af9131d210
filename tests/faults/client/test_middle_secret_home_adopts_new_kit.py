"""C31: a home that has the middle secret of a kit with three secrets adopts that kit's last one.

In the control, the nodes store the first rotation's record, so that the kit has two secrets.
"""

import shutil

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_middle_secret_home_adopts_new_kit(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    stopped_indexes = [] if IS_CONTROL else [2, 3, 4]
    network.stop_nodes(stopped_indexes)
    client.try_command("key", "rotate", "--retry-for", "3s")
    network.start_nodes(stopped_indexes)
    client.run_command("put", write_random_file(directory / "clip"), "--verify")
    second, _ = network.recover_client("second", client.kit_copy_path)
    stolen, _ = network.recover_client("stolen", client.kit_copy_path)
    stolen.run_command("key", "rotate")
    message = client.try_command("key", "rotate").output["error"]["message"]
    kit = shutil.copy(client.kit_copy_path, directory / "kept-kit")
    network.run_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())
    client.run_command("key", "rotate")
    network.recover_client("new", kit)[1].require_success()
    outcome = second.try_command("init", "--recovery-key", kit)
    assert_no_bug(
        outcome.exit_status != 0,
        f"init: {outcome.output.get('error')}; ls: {describe_outcome(second.try_command('ls'))}",
    )


def test_home_with_marker_adopts_pending_key(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    stopped_indexes = [] if IS_CONTROL else [2, 3, 4]
    network.stop_nodes(stopped_indexes)
    client.try_command("key", "rotate", "--retry-for", "3s")
    network.start_nodes(stopped_indexes)
    second, _ = network.recover_client("second", client.kit_copy_path)
    network.stop_ledgers()
    second.try_command("key", "rotate", "--retry-for", "3s")
    kit = shutil.copy(second.kit_copy_path, directory / "kept-kit")
    network.start_ledgers()
    second.run_command("key", "rotate")
    second.run_command("put", write_random_file(directory / "clip"), "--verify")
    outcome = client.try_command("init", "--recovery-key", kit)
    if outcome.exit_status != 0:
        # The user follows the advice of each error.
        message = client.try_command("key", "rotate").output["error"]["message"]
        network.run_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())
        client.run_command("key", "rotate")
    listing = client.try_command("ls")
    assert_no_bug(
        outcome.exit_status != 0 or not listing.output["entries"],
        f"init: {describe_outcome(outcome)}; ls: {describe_outcome(listing)}, "
        f"{len(listing.output['entries'])} uploads",
    )
