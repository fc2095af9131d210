"""A member who was added after the backup has spent the whole budget. If an owner adds that member
again after a restore without the log, the same budget can be spent a second time.

In the control, the backup has the member.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.team_network import TEAM, TEAM_NAME, Production

BUDGET = 1200


@pytest.mark.parametrize("cause", ["removal", "lost_roster"])
def test_readded_member_keeps_recovered_spending(stack, directory, cause):
    production = Production(stack, directory, 5)
    owner, second_owner = production.owner, production.add_member("second_owner", "owner")
    backup = None if IS_CONTROL else production.network.create_backup()
    writer = production.add_member("writer", "writer", "--budget", BUDGET)
    backup = backup or production.network.create_backup()
    for name in ("A001", "A002"):
        production.add_card(writer, name, "Film")
    put_arguments = ("put", production.write_card("A003"), "--into", "Film", *TEAM)
    outcome = writer.try_command(*put_arguments)
    require_condition(outcome.get_error_code() == "spending_limit", "the budget is spent")
    if cause == "removal":
        owner.run_command("team", "remove", TEAM_NAME, writer.get_account())

    production.restore_without_log(backup)
    if cause == "lost_roster":
        production.network.run_command("unfreeze", production.account)
        owner = second_owner
    options = ("--role", "writer", "--budget", BUDGET)
    owner.run_command("team", "add", TEAM_NAME, writer.get_account(), *options)

    outcome = writer.try_command(*put_arguments)
    assert_no_bug(
        outcome.exit_status == 0,
        f"put after {BUDGET} of a budget of {BUDGET} were spent: {describe_outcome(outcome)}",
    )
