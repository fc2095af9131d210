"""A writer's version is lost, an owner accepts that, and a writer saves the same card again. When
the lost record returns, that card and all later ones leave the project for `Film (detached)`.

In the control, the writer does not save the lost card again.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production, list_clip_paths


def list_record_addresses(member):
    (database,) = (member.home / "teams").glob("*.sqlite")
    return {address for (address,) in execute_sql(database, "SELECT address FROM catalog_records")}


def test_resaved_card_keeps_project_after_record_returns(stack, directory):
    production = Production(stack, directory, 5)
    owner = production.owner
    absent_writer, writer = (production.add_member(name, "writer") for name in ("absent", "writer"))
    production.add_card(absent_writer, "A001", "Film")
    backup = production.network.create_backup()
    backup_addresses = list_record_addresses(absent_writer)
    card = production.write_card("B001")
    absent_writer.run_command("put", card, "--into", "Film", *TEAM)
    lost_addresses = list_record_addresses(absent_writer) - backup_addresses
    production.restore_without_log(backup)
    corrupt_all_copies(directory, list(lost_addresses))
    output = owner.run_command("repair", "--all", "--accept-lost-records", *TEAM)
    require_condition(output["lost_record_count"] > 0, "the owner has accepted the loss")
    if not IS_CONTROL:
        writer.run_command("put", card, "--into", "Film", "--verify", *TEAM)
    output = production.add_card(writer, "C001", "Film", "--verify")
    require_condition(output["safe_to_erase"], "C001 is safe to erase")
    require_condition("Film/C001/C001.mov" in list_clip_paths(owner), "Film has C001")

    absent_writer.run_command("repair", "--all", *TEAM)

    outcome = owner.try_command("get", "Film", directory / "output", *TEAM)
    names = sorted(path.name for path in (directory / "output").rglob("*.mov"))
    assert_no_bug(
        outcome.exit_status == 0 and "C001.mov" not in names,
        f"get Film: {describe_outcome(outcome)}, {names}; find lists {list_clip_paths(owner)}",
    )
