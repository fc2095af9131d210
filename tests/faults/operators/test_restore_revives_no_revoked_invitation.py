"""A revoked token registers no node after a restore without the log that follows the guide."""

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import build_command, run_json_command


@pytest.mark.known_bug
def test_restore_revives_no_revoked_invitation(stack, directory):
    network = start_network(stack, directory)
    account = network.create_client("stranger").get_account()
    token = network.run_command("invite", "--uses", 100)["tokens"][0]
    backup = network.create_backup()
    network.run_command("revoke-invitation", token)

    if not IS_CONTROL:
        erase_log(network)
    restore_in_place(network, backup)
    # Step 3 of the guide names no command that has run since the backup.
    reconciled = network.try_command("reconcile", "--no-payouts")
    reconciled.require_success()

    command = build_command("larkspur-node", "init", "--config", directory / "new.toml")
    command += ["--data-dir", str(directory / "new"), "--network", str(network.network_file)]
    command += ["--invite", token, "--payout-account", account, "--capacity", "1T"]
    outcome = run_json_command([*command, "--listen", network.get_node_endpoint(7)])
    assert_no_bug(
        outcome.exit_status == 0,
        f"the registration with the revoked token ends with {describe_outcome(outcome)}; "
        f"reconcile has mentioned invitations: {'invitation' in reconciled.stderr}",
    )
