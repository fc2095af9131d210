"""A change of a role while the team is frozen succeeds without its record on the nodes,
so a restore without the log undoes it, and the reader spends the team's money.

In the control, the team is not frozen.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM, TEAM_NAME, Production


def test_demotion_in_frozen_team_survives_restore(stack, directory):
    production = Production(stack, directory)
    network = production.network
    member = production.add_member("member", "writer")
    backup = network.create_backup()
    if not IS_CONTROL:
        network.run_command("freeze", production.account)
    change = ("team", "add", TEAM_NAME, member.get_account(), "--role", "reader")
    demotion = production.owner.try_command(*change)
    network.run_command("unfreeze", production.account)
    production.restore_without_log(backup)

    outcome = member.try_command("put", production.write_card("A001"), "--retry-for", "3s", *TEAM)

    paid_amount = outcome.output.get("paid_amount", 0)
    assert_no_bug(
        demotion.exit_status == 0 and paid_amount > 0,
        f"the reader's put: {describe_outcome(outcome)}, paid_amount is {paid_amount}",
    )
