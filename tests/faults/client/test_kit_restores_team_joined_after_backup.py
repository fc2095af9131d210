"""A restore without the log forgets a `team join`, and the member's home never repeats
it. So the kit leads to no team, also for cards that are saved long after the restore.

In the control, the backup follows the join.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.team_network import TEAM, Production


def test_kit_restores_team_joined_after_backup(stack, directory):
    production = Production(stack, directory)
    network = production.network
    backup = None if IS_CONTROL else network.create_backup()
    writer = production.add_member("writer", "writer")
    production.restore_without_log(backup or network.create_backup())
    for member in (production.owner, writer):
        require_condition(member.run_command("team", "list")["teams"], "the home lists the team")
    output = production.add_card(writer, "A001", "Film", "--verify")
    require_condition(output["safe_to_erase"], "A001 is safe to erase")

    recovered, _ = network.recover_client("recovered", network.copy_recovery_kit(writer))

    team_count = len(recovered.run_command("team", "list")["teams"])
    outcome = recovered.try_command("ls", "Film/A001", *TEAM)
    assert_no_bug(
        outcome.exit_status != 0,
        f"the recovered home has {team_count} teams; ls Film/A001: {describe_outcome(outcome)}",
    )
