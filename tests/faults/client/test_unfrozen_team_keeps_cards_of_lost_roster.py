"""After the guide's remedy for a lost roster, every card that was saved since the last
removal leaves the catalog without an error. A home that still has their secret then overwrites it.

In the control, that home returns the roster before the remedy.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.team_network import TEAM, TEAM_NAME, Production


def test_unfrozen_team_keeps_cards_of_lost_roster(stack, directory):
    production = Production(stack, directory)
    writer, former_member = (production.add_member(name, "writer") for name in ("writer", "former"))
    second_owner = production.add_member("second_owner", "owner")
    production.add_card(writer, "A001", "Film")
    backup = production.network.create_backup()
    removal = ("team", "remove", TEAM_NAME, former_member.get_account())
    production.owner.run_command(*removal)
    output = production.add_card(writer, "B001", "Film", "--verify")
    require_condition(output["safe_to_erase"], "B001 is safe to erase")

    # The two homes that have the later roster are away, on a shoot.
    production.restore_without_log(backup)
    if IS_CONTROL:
        writer.run_command("team", "list")
    production.network.try_command("unfreeze", production.account)
    second_owner.try_command(*removal)

    # They return.
    for member in (writer, production.owner):
        member.try_command("team", "list")
        member.try_command("ls", *TEAM)
    outcome = writer.try_command("find", "*.mov", *TEAM)
    paths = [f"{entry['name']}/{entry['path']}" for entry in outcome.output.get("entries", [])]
    assert_no_bug(
        outcome.exit_status == 0 and not any(path.endswith("/B001.mov") for path in paths),
        f"find in the home that has saved B001: {describe_outcome(outcome)}, {paths}",
    )
