"""Regression: a restore keeps an `unfreeze --key` but loses its unreplicated record, which hides
uploads.

In the control, the nodes have free space.
"""

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_restored_key_assignment_keeps_catalog_key(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("key", "rotate")
    client.run_command("put", write_random_file(directory / "clip"), "--verify")
    network.run_command("freeze", client.get_account())
    backup = network.create_backup()
    message = client.try_command("key", "rotate").output["error"]["message"]
    network.run_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())
    network.set_min_free_space("1M" if IS_CONTROL else "1000T")
    client.try_command("key", "rotate", "--retry-for", "3s")

    restore_in_place(network, backup)
    # This request returns once the ledger has caught up.
    client.try_command("wallet", "balance")
    network.run_command("reconcile", "--no-payouts")
    network.set_min_free_space("1M")

    client.run_command("key", "rotate")
    recovered, _ = network.recover_client("new", network.copy_recovery_kit(client))
    outcomes = [home.try_command("ls") for home in (client, recovered)]
    upload_counts = [len(outcome.output.get("entries", [])) for outcome in outcomes]
    assert_no_bug(
        upload_counts != [1, 1],
        f"the home and its kit list {upload_counts} uploads: "
        + "; ".join(map(describe_outcome, outcomes)),
    )
