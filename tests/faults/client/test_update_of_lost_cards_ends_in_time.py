"""`put --update` of a team's lost cards ends within 9 times its `--retry-for`.

All chunks of data and parity of four cards are lost, and each card has two of its four clips left.
In the control, nothing is lost.
"""

import subprocess
import time
from contextlib import suppress

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production

RETRY_DURATION_S = 10
MAX_DURATION_S = 9 * RETRY_DURATION_S


@pytest.mark.slow
def test_update_of_lost_cards_ends_in_time(stack, directory):
    production = Production(stack, directory, 5)
    owner = production.owner
    cards = [directory / f"A00{index}" for index in range(4)]
    for card in cards:
        clips = [write_random_file(card / f"{index}.mov", MIB) for index in range(4)]
        owner.run_command("put", card, "--into", "Film", *TEAM)
        for clip in clips[2:]:
            clip.unlink()
    query = "SELECT address FROM saved_chunks WHERE size >= 600000"
    addresses = [
        address
        for path in (owner.home / "state.sqlite", *owner.home.glob("teams/*.sqlite"))
        for (address,) in execute_sql(path, query)
    ]
    corrupt_all_copies(directory, [] if IS_CONTROL else addresses)

    options = ("--into=Film", "--update", "--verify", f"--retry-for={RETRY_DURATION_S}s", *TEAM)
    start_time = time.monotonic()
    process = production.network.start_command(owner, "put", *cards, *options)
    with suppress(subprocess.TimeoutExpired):
        process.wait(2 * MAX_DURATION_S)
    duration_s = time.monotonic() - start_time
    assert_no_bug(
        duration_s > MAX_DURATION_S, f"status {process.returncode} after {duration_s:.0f} s"
    )
    assert process.returncode == 0, production.network.read_stderr(process)
