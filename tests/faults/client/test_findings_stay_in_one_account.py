"""A check needs no finding of another home or account: it finds the damage, and its repair."""

import pytest

from harness.cards import is_called_safe, run_both_checks
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

pytestmark = pytest.mark.slow


def save_damaged_card(owner, directory):
    """Corrupts one chunk, which `repair` can rebuild."""
    card = write_random_file(directory / "A001/a.mov", 8 * MIB).parent
    with run_client_daemon(owner):
        wait_for_state(owner, add_job(owner, card, "--into", "Film", "--verify", *TEAM), "saved")
    (path,) = owner.home.glob("teams/*.sqlite")
    rows = execute_sql(path, "SELECT address FROM saved_chunks WHERE size = ?", MIB)
    corrupt_all_copies(directory, [rows[0][0]])


def verify_damage(client, *arguments):
    outcome = client.try_command("verify", *arguments, "--retry-for", "5s")
    require_condition(outcome.output["result"] == "damaged", "verify has found the damage")


def get_listed_result(client):
    (entry,) = client.run_command("ls", *TEAM)["entries"]
    return (entry["verdict"] or {}).get("result")


def test_finding_of_reader_reaches_owner(stack, directory):
    """In the control, the member is a writer."""
    production = Production(stack, directory, 5)
    member = production.add_member("member", "writer" if IS_CONTROL else "reader")
    save_damaged_card(production.owner, directory)
    verify_damage(member, "Film", *TEAM)
    assert_no_bug(any(run_both_checks(production.owner, "1")), "the owner's checks")
    result = get_listed_result(production.owner)
    assert_no_bug(result != "damaged", f"the owner's ls shows {result}")


def test_repair_by_shared_link_clears_team(stack, directory):
    """In the control, `repair` has --team."""
    owner = Production(stack, directory, 5).owner
    save_damaged_card(owner, directory)
    link = owner.run_command("share", "Film/A001", *TEAM)["link"]
    verify_damage(owner, link)
    assert_no_bug(is_called_safe(owner, "1"), "the team's job")
    require_condition(get_listed_result(owner) == "damaged", "the check has found the damage")
    owner.run_command("repair", *(("Film", *TEAM) if IS_CONTROL else (link,)))
    require_condition(owner.run_command("verify", link)["result"] == "intact", "it is repaired")
    assert_no_bug(not all(run_both_checks(owner, "1")), "the checks after the repair")
    result = get_listed_result(owner)
    assert_no_bug(result == "damaged", f"the team's ls shows {result}")
