"""A team's `ls` waits for each writer's addition that this home has not validated, 16 at a time,
also once no node answers. So its duration grows with the catalog, whatever `--retry-for` says.

In the control, the home has validated the additions before the same outage.
"""

import time

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM, Production

ADDITION_COUNT = 160
MAX_DURATION_S = 25


def test_team_listing_ends_soon_during_outage(stack, directory):
    production = Production(stack, directory)
    writer = production.add_member("writer", "writer")
    for index in range(ADDITION_COUNT):
        production.add_card(writer, f"A{index:03}", f"Film{index % 4}")
    if IS_CONTROL:
        production.owner.run_command("ls", *TEAM)
    production.network.stop_nodes()

    start_time = time.monotonic()
    outcome = production.owner.try_command("ls", "--retry-for", "3s", *TEAM)
    elapsed_s = time.monotonic() - start_time

    assert_no_bug(
        elapsed_s > MAX_DURATION_S,
        f"ls --retry-for 3s took {elapsed_s:.0f} s for {ADDITION_COUNT} additions: "
        f"{describe_outcome(outcome)}",
    )
