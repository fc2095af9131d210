"""A writer's first record of an upload is lost in a restore, and an owner accepts that. The team
goes on with the same upload. When the record returns, it renames that upload to `NAME (detached)`,
so the name resolves to nothing, or to another card.

In the control, the record does not return.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import CLIP_SIZE, TEAM, Production, list_clip_paths


def list_record_addresses(member):
    (database,) = (member.home / "teams").glob("*.sqlite")
    return {address for (address,) in execute_sql(database, "SELECT address FROM catalog_records")}


def start_production(stack, directory):
    production = Production(stack, directory, 5)
    absent_writer, writer = (production.add_member(name, "writer") for name in ("absent", "writer"))
    production.add_card(absent_writer, "Z001", "Other")
    return production, absent_writer, writer, production.network.create_backup()


def lose_records(production, backup, addresses):
    production.restore_without_log(backup)
    corrupt_all_copies(production.directory, list(addresses))
    output = production.owner.run_command("repair", "--all", "--accept-lost-records", *TEAM)
    require_condition(output["lost_record_count"] > 0, "the owner has accepted the loss")


def fetch_clip_names(production, name):
    output_directory = production.directory / "output"
    outcome = production.owner.try_command("get", name, output_directory, *TEAM)
    return outcome, sorted(path.name for path in output_directory.rglob("*.mov"))


@pytest.mark.slow
def test_resaved_card_keeps_its_name(stack, directory):
    production, absent_writer, writer, backup = start_production(stack, directory)
    first_card, second_card = (
        write_random_file(directory / name / "Untitled" / f"{name}.mov", CLIP_SIZE).parent
        for name in ("A001", "B001")
    )
    backup_addresses = list_record_addresses(absent_writer)
    absent_writer.run_command("put", first_card, *TEAM)
    lose_records(production, backup, list_record_addresses(absent_writer) - backup_addresses)
    for card in (first_card, second_card):
        writer.run_command("put", card, "--verify", *TEAM)
    paths = list_clip_paths(production.owner)
    require_condition("Untitled/A001.mov" in paths, f"A001 is Untitled: {paths}")

    if not IS_CONTROL:
        absent_writer.run_command("repair", "--all", *TEAM)

    outcome, names = fetch_clip_names(production, "Untitled")
    assert_no_bug(
        names != ["A001.mov"],
        f"get Untitled: {describe_outcome(outcome)}, {names}; "
        f"find listed {paths}, and now lists {list_clip_paths(production.owner)}",
    )


@pytest.mark.slow
def test_continued_project_keeps_its_name(stack, directory):
    production, absent_writer, writer, backup = start_production(stack, directory)
    backup_addresses = list_record_addresses(absent_writer)
    production.add_card(absent_writer, "A001", "Film")
    lost_addresses = list_record_addresses(absent_writer) - backup_addresses
    production.add_card(absent_writer, "B001", "Film")
    lose_records(production, backup, lost_addresses)
    production.add_card(writer, "C001", "Film", "--verify")
    paths = list_clip_paths(production.owner)
    require_condition("Film/A001/A001.mov" in paths, f"Film has A001: {paths}")

    if not IS_CONTROL:
        absent_writer.run_command("repair", "--all", *TEAM)
    production.add_card(writer, "D001", "Film", "--verify")

    outcome, names = fetch_clip_names(production, "Film")
    assert_no_bug(
        len(names) != 4,
        f"get Film: {describe_outcome(outcome)}, {names}; "
        f"find listed {paths}, and now lists {list_clip_paths(production.owner)}",
    )


@pytest.mark.slow
def test_returned_upload_of_owner_takes_no_later_name(stack, directory):
    production = Production(stack, directory, 5)
    absent_owner = production.add_member("absent", "owner")
    writer = production.add_member("writer", "writer")
    production.add_card(absent_owner, "Z001", "Other")
    backup = production.network.create_backup()
    backup_addresses = list_record_addresses(absent_owner)
    production.add_card(absent_owner, "A001", "Film")
    lose_records(production, backup, list_record_addresses(absent_owner) - backup_addresses)
    production.add_card(writer, "B001", "Film", "--verify")

    if not IS_CONTROL:
        absent_owner.run_command("repair", "--all", *TEAM)

    outcome, names = fetch_clip_names(production, "Film")
    assert_no_bug(
        outcome.exit_status == 0 and "B001.mov" not in names,
        f"get Film: {describe_outcome(outcome)}, {names}; "
        f"find lists {list_clip_paths(production.owner)}",
    )
