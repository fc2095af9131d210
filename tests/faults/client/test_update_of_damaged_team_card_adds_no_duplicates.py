"""`put --update` restores the lost chunks of a team's card without duplicating its files.

The card has four clips of whole chunks, and three sound files in the same stripe. All chunks of
data and parity are lost. In the control, nothing is lost.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production, list_clip_paths

SOUND_SIZE = 600_000


@pytest.mark.slow
def test_update_of_damaged_team_card_adds_no_duplicates(stack, directory):
    production = Production(stack, directory, 5)
    owner, card = production.owner, directory / "A001"
    for index in range(4):
        write_random_file(card / f"{index}.mov", MIB)
    for index in range(3):
        write_random_file(card / f"{index}.wav", SOUND_SIZE // 3)
    owner.run_command("put", card, "--into", "Film", *TEAM)
    query = "SELECT address FROM saved_chunks WHERE size >= ?"
    addresses = [
        address
        for path in (owner.home / "state.sqlite", *owner.home.glob("teams/*.sqlite"))
        for (address,) in execute_sql(path, query, SOUND_SIZE)
    ]
    require_condition(len(addresses) > 5, f"{len(addresses)} chunks of data and parity")
    corrupt_all_copies(directory, [] if IS_CONTROL else addresses)

    arguments = (card, "--into", "Film", "--update", "--retry-for", "10s", *TEAM)
    for _ in range(2):
        outcome = owner.try_command("put", *arguments)
        log_message(outcome.exit_status, outcome.output)

    paths = list_clip_paths(owner)
    assert_no_bug(len(paths) != 4, f"the project has {paths}")
