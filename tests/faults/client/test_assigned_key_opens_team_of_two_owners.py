"""M15, TM8: an owner to whom `unfreeze --key` has returned the account reads the team again.

The team's second owner has lost both computer and kit. In the control, there is no second owner.
"""

import shutil

import pytest

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.team_network import TEAM, TEAM_NAME, Production


def rotate_with_treasurer(network, client):
    message = client.try_command("key", "rotate").output["error"]["message"]
    network.run_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())
    client.run_command("key", "rotate")


@pytest.mark.parametrize("cause", ["thief_rotates_first", "newest_kit_is_lost"])
def test_assigned_key_opens_team_of_two_owners(stack, directory, cause):
    production = Production(stack, directory, 5)
    network, owner = production.network, production.owner
    if not IS_CONTROL:
        shutil.rmtree(production.add_member("partner", "owner").home)
    production.add_card(owner, "A001", "Film", "--verify")
    kit = network.copy_recovery_kit(owner)
    if cause == "thief_rotates_first":
        Client(shutil.copytree(owner.home, directory / "stolen")).run_command("key", "rotate")
    else:
        owner.run_command("key", "rotate")
        owner, _ = network.recover_client("laptop", kit)
    rotate_with_treasurer(network, owner)

    for arguments in (
        ("team", "list"),
        ("team", "join", production.account),
        ("team", "add", TEAM_NAME, owner.get_account(), "--role", "owner"),
    ):
        log_message(arguments[:2], owner.try_command(*arguments).output.get("error"))
    outcome = owner.try_command("get", "Film", directory / "copy", *TEAM)
    assert_no_bug(
        outcome.exit_status != 0, f"get has {describe_outcome(outcome)}: {outcome.output}"
    )


def test_assigned_key_opens_team_of_absent_owner(stack, directory):
    """No owner runs a command after the writer's recovery. In the control, one does."""
    production = Production(stack, directory, 5)
    writer = production.add_member("writer", "writer")
    production.network.run_command("deposit", writer.get_account(), 1000, "--reference", "bank-2")
    production.add_card(writer, "A001", "Film", "--verify")
    Client(shutil.copytree(writer.home, directory / "stolen")).run_command("key", "rotate")
    production.owner.run_command("ls", *TEAM)
    rotate_with_treasurer(production.network, writer)
    if IS_CONTROL:
        production.owner.run_command("ls", *TEAM)
    outcome = writer.try_command("get", "Film", directory / "copy", *TEAM)
    assert_no_bug(
        outcome.exit_status != 0, f"get has {describe_outcome(outcome)}: {outcome.output}"
    )
