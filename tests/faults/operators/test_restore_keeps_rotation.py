"""O6: a restore must keep a rotation that the ledger confirmed, even if no node stored its record.

In the control, the nodes have free space for that record.
"""

import shutil

import pytest

from harness.administration import erase_log, restore_in_place
from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def rotate_after_backup(network, client):
    backup = network.create_backup()
    for node in network.nodes:
        node.stop()
        node.command += ["--min-free-space", "1M" if IS_CONTROL else "1000T"]
        node.start()
        network.wait_for_nodes()
        del node.command[-2:]
    client.try_command("key", "rotate", "--retry-for", "3s")
    return backup


@pytest.mark.slow
def test_restore_keeps_rotation(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip"))
    attacker = Client(shutil.copytree(client.home, directory / "attacker"))
    restore_in_place(network, rotate_after_backup(network, client))
    outcome, stolen_outcome = client.try_command("ls"), attacker.try_command("wallet", "balance")
    assert_no_bug(
        outcome.exit_status != 0 or stolen_outcome.exit_status == 0,
        f"new secret: {describe_outcome(outcome)}; old secret: {describe_outcome(stolen_outcome)}",
    )
    recovered, _ = network.recover_client("recovered", client.home / "secret.key")
    assert len(recovered.run_command("ls")["entries"]) == 1


@pytest.mark.slow
def test_lost_rotation_opens_no_account(stack, directory):
    """Without the log the rotation is lost, which each command for the account must say."""
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip"))
    expected_accounts = network.run_command("accounts")["accounts"]
    backup = rotate_after_backup(network, client)
    erase_log(network)
    restore_in_place(network, backup)
    clip = write_random_file(directory / "next")
    for arguments in (("put", clip), ("put", clip, "--dry-run"), ("repair", "--all")):
        outcome = client.try_command(*arguments)
        assert_no_bug(
            outcome.exit_status != 0 if IS_CONTROL else outcome.get_error_code() != "not_found",
            f"{arguments}: {describe_outcome(outcome)}",
        )
    assert len(network.run_command("accounts")["accounts"]) == len(expected_accounts)
