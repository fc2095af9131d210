"""Regression: after a rotation that no node stored and a ledger restore, the home's kit lists no
uploads.

In the control, the nodes have free space.
"""

from harness.administration import erase_log
from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_unreplicated_rotation_keeps_uploads_after_restore(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip"), "--verify")
    backup = network.create_backup()
    network.set_min_free_space("1M" if IS_CONTROL else "1000T")
    client.try_command("key", "rotate", "--retry-for", "5s")

    erase_log(network)
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    network.run_command("restore", backup)
    network.ledgers[0].start()
    network.run_command("reconcile", "--no-payouts")
    network.set_min_free_space("1M")

    if not IS_CONTROL:
        # The new secret alone must neither open a second account nor list an empty catalog.
        orphan = Client(directory / "orphan")
        options = ("--network", network.network_file, "--recovery-key", client.home / "secret.key")
        for arguments in (("init", *options), ("ls",), ("wallet", "balance")):
            assert orphan.try_command(*arguments).get_error_code() == "not_found"

    recovered, initialization = network.recover_client("new", network.copy_recovery_kit(client))
    outcomes = {"init": initialization, "recovered ls": recovered.try_command("ls")}
    outcomes["repeated rotation"] = client.try_command("key", "rotate")
    outcomes["ls"] = client.try_command("ls")
    entries = outcomes["recovered ls"].output.get("entries")
    assert_no_bug(
        (outcomes["recovered ls"].exit_status == 0 and not entries) or outcomes["ls"].exit_status,
        "; ".join(f"{name}: {describe_outcome(outcome)}" for name, outcome in outcomes.items())
        + f"; the recovered home lists {len(entries or [])} uploads",
    )
    assert len(entries) == len(outcomes["ls"].output["entries"]) == 1
    assert outcomes["repeated rotation"].exit_status == 0
    assert recovered.try_command("ls").get_error_code() == "permission_denied"
