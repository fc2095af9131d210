"""Regression: a reader got SAFE TO ERASE for a card that a lost `rm` took when it returned.

A reader can write no catalog entry that would keep the card. In the control, a writer verifies it.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production, list_clip_paths


def list_record_addresses(client):
    query = "SELECT address FROM catalog_records"
    return {
        row[0] for path in client.home.glob("teams/*.sqlite") for row in execute_sql(path, query)
    }


@pytest.mark.slow
@pytest.mark.parametrize("role", ["reader", "writer"])
def test_returned_removal_takes_no_card_that_reader_verified(stack, directory, role):
    role = "writer" if IS_CONTROL else role
    production = Production(stack, directory, 5)
    owner = production.owner
    colleague = production.add_member("colleague", "owner")
    member = production.add_member("member", role)
    for name in ("A001", "B001"):
        production.add_card(owner, name, "Film")
    backup, backup_addresses = production.network.create_backup(), list_record_addresses(owner)
    owner.run_command("rm", "Film/A001", *TEAM)
    production.restore_without_log(backup)
    corrupt_all_copies(directory, list(list_record_addresses(owner) - backup_addresses))
    colleague.run_command("repair", "--all", "--accept-lost-records", *TEAM)
    outcome = member.try_command("verify", "Film/A001", "--source", directory / "cards/A001", *TEAM)

    owner.run_command("repair", "--all", *TEAM)

    paths = list_clip_paths(member)
    is_listed = any(path.endswith("/A001.mov") for path in paths)
    assert_no_bug(outcome.exit_status == 0 and not is_listed, f"the listed clips are now {paths}")
    require_condition(
        outcome.exit_status == 0 if role == "writer" else "writer or owner" in str(outcome.output),
        f"verify gives {outcome.output}",
    )
