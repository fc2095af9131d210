"""After a restore without the log, a team's new records get their sequence from the
clock alone. If that was ever ahead since the backup, they precede the records that they build on.

In the control, the ledger's clock is right.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger_clock import set_clock_offset, start_ledger_with_clock
from harness.team_network import TEAM, Production, list_upload_names


def test_restored_team_orders_records_after_clock_step(stack, directory):
    production = Production(stack, directory)
    network, owner = production.network, production.owner
    production.add_card(owner, "A001", "Film")
    backup = network.create_backup()
    start_ledger_with_clock(network)
    set_clock_offset(network, "+0" if IS_CONTROL else "+2h")
    owner.run_command("rename", "Film", "Movie", *TEAM)
    set_clock_offset(network, "+0")
    production.add_card(owner, "B001", "Movie")
    production.restore_without_log(backup)

    outcome = owner.try_command("rename", "Movie", "Final", *TEAM)

    names = list_upload_names(owner)
    assert_no_bug(
        outcome.exit_status == 0 and names != ["Final"],
        f"rename Movie Final: {describe_outcome(outcome)}; ls lists {names}",
    )
