"""A version whose record returns must stay the base of the versions that were built on it.

An owner adds C001, and a member then adds D001. After a restore without the log, the record of C001
is unreadable, and a second owner accepts its loss. The first owner's `repair` returns it.
In the control, the record stays readable.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production, list_upload_names


def list_record_addresses(client):
    query = "SELECT address FROM catalog_records"
    return {
        row[0] for path in client.home.glob("teams/*.sqlite") for row in execute_sql(path, query)
    }


@pytest.mark.slow
@pytest.mark.parametrize("role", ["owner", "writer"])
def test_returned_middle_version_keeps_project_whole(stack, directory, role):
    production = Production(stack, directory, 5)
    owner = production.owner
    colleague = production.add_member("colleague", "owner")
    member = production.add_member("member", role)
    for name in ("A001", "B001"):
        production.add_card(owner, name, "Film")
    backup, backup_addresses = production.network.create_backup(), list_record_addresses(owner)
    production.add_card(owner, "C001", "Film")
    lost_addresses = list_record_addresses(owner) - backup_addresses
    production.add_card(member, "D001", "Film", "--verify")
    production.restore_without_log(backup)
    if not IS_CONTROL:
        corrupt_all_copies(directory, list(lost_addresses))
    colleague.run_command("repair", "--all", "--accept-lost-records", *TEAM)

    for client in (owner, colleague):
        client.run_command("repair", "--all", *TEAM)

    outcome = colleague.try_command("get", "Film", directory / "output", *TEAM)
    clips = sorted(path.stem for path in directory.glob("output/**/*.mov"))
    assert_no_bug(
        clips != ["A001", "B001", "C001", "D001"],
        f"get Film: {describe_outcome(outcome)}, {clips}; ls has {list_upload_names(colleague)}",
    )
