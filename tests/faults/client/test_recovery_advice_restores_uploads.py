"""C31, C33: a user who follows the messages of a failed recovery gets all links back.

A kit with a pending key is recovered while the nodes are unreachable. The user then does what each
error message says. In the control, the nodes stay up.
"""

import re

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_recovery_advice_restores_uploads(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "before.mov"))
    network.stop_ledgers()
    client.try_command("key", "rotate", "--retry-for", "2s")
    kit = network.copy_recovery_kit(client)
    network.start_ledgers()
    client.run_command("key", "rotate")
    client.run_command("put", write_random_file(directory / "after.mov"), "--verify")

    recovered = Client(directory / "recovered")
    if not IS_CONTROL:
        network.stop_nodes()
    outcome = recovered.try_command("init", "--recovery-key", kit, "--retry-for", "3s")
    if not IS_CONTROL:
        network.start_nodes()
    if "repeat `larkspur key rotate`" in outcome.stderr:
        outcome = recovered.try_command("key", "rotate")
        if advice := re.search(r"`larkspur-ledger (unfreeze [^`]+)`", outcome.stderr):
            network.run_command(*advice[1].split())
            recovered.run_command("key", "rotate")
    else:
        recovered.run_command("init", "--recovery-key", kit)

    listing, check = recovered.try_command("ls"), recovered.try_command("verify", "--all")
    names = sorted(entry["name"] for entry in listing.output["entries"])
    assert_no_bug(
        names != ["after.mov", "before.mov"],
        f"ls lists {names}, {describe_outcome(listing)}; verify --all: {describe_outcome(check)}; "
        f"stderr of ls: {listing.stderr!r}",
    )
