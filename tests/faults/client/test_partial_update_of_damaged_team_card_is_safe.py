"""`put --update --verify` saves the remaining clips of a team's card whose stripe is lost.

All chunks of data and parity are lost, and the card has only two of its four clips left.
In the control, it has all four.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production, list_clip_paths


@pytest.mark.slow
def test_partial_update_of_damaged_team_card_is_safe(stack, directory):
    production = Production(stack, directory, 5)
    owner, card = production.owner, directory / "A001"
    clips = [write_random_file(card / f"{index}.mov", MIB) for index in range(4)]
    owner.run_command("put", card, "--into", "Film", *TEAM)
    query = "SELECT address FROM saved_chunks WHERE size >= 600000"
    addresses = [
        address
        for path in (owner.home / "state.sqlite", *owner.home.glob("teams/*.sqlite"))
        for (address,) in execute_sql(path, query)
    ]
    corrupt_all_copies(directory, addresses)
    for clip in [] if IS_CONTROL else clips[2:]:
        clip.unlink()

    arguments = (card, "--into", "Film", "--update", "--verify", "--retry-for", "5s", *TEAM)
    for _ in range(2):
        outcome = owner.try_command("put", *arguments)
        log_message(outcome.exit_status, outcome.output)
    assert_no_bug(
        not outcome.output.get("safe_to_erase"),
        f"{describe_outcome(outcome)}; the project has {list_clip_paths(owner)}",
    )
