"""A `put` of a card that the team has saved clip by clip does not download that card.

In the control, the card was saved by one command.
"""

from pathlib import Path

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.team_network import TEAM, Production

CLIP_SIZE = 50 * 2**20 + 1000
CLIP_COUNT = 3


def read_loopback_bytes():
    lines = Path("/proc/self/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def save_card(member, card):
    for index in range(CLIP_COUNT):
        write_random_file(card / f"{index}.mov", CLIP_SIZE)
        if not IS_CONTROL or index == CLIP_COUNT - 1:
            member.run_command("put", card, "--into", "Film", "--update", *TEAM)


def test_repeated_team_put_downloads_no_card(stack, directory):
    owner, card = Production(stack, directory, 5).owner, directory / "A001"
    save_card(owner, card)
    sizes = []
    for _ in range(3):
        earlier_size = read_loopback_bytes()
        owner.run_command("put", card, "--into", "Film", *TEAM)
        sizes.append(read_loopback_bytes() - earlier_size)
    # The first command also saves the parity of its own stripes.
    assert_no_bug(
        min(sizes) > CLIP_SIZE,
        f"each put of {CLIP_COUNT * CLIP_SIZE} saved bytes transferred {sizes} bytes",
    )


@pytest.mark.slow
def test_repeated_team_put_ends_beside_other_changes(stack, directory):
    production, card = Production(stack, directory, 5), directory / "A001"
    writer = production.add_member("writer", "writer")
    save_card(writer, card)
    production.add_card(production.owner, "B001", "Trailer0")
    earlier_size, count = read_loopback_bytes(), 0
    process = production.network.start_command(writer, "put", card, "--into", "Film", *TEAM)
    while process.poll() is None:
        production.owner.run_command("rename", f"Trailer{count}", f"Trailer{count + 1}", *TEAM)
        count += 1
    outcome = production.network.wait_for_outcome(process)
    size = read_loopback_bytes() - earlier_size
    assert_no_bug(
        outcome.exit_status != 0 or size > 2 * CLIP_COUNT * CLIP_SIZE,
        f"put has {describe_outcome(outcome)} after {size} bytes and {count} other changes",
    )
