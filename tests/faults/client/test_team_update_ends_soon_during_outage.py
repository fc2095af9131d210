"""A team's `put --update` takes each audit that no node answers for a withheld chunk, and goes on.

So its wait grows with the number of files. In the control, the home has audited them before.
"""

import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file

FILE_COUNT = 16
NODE_COUNT = 10
RETRY_FOR_S = 3
TEAM = ("--team", "Production")


@pytest.mark.slow
def test_team_update_ends_soon_during_outage(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    owner, writer = (network.create_client(name, BALANCE) for name in ("owner", "writer"))
    team = owner.run_command("team", "create", "Production")["account"]
    network.run_command("deposit", team, BALANCE, "--reference", "bank-1")
    owner.run_command("team", "add", "Production", writer.get_account(), "--role", "writer")
    writer.run_command("team", "join", team)
    (directory / "Day01").mkdir()
    for index in range(FILE_COUNT):
        write_random_file(directory / f"Day01/{index}.mov", 2 * MIB + 1000)
    update = ("put", directory / "Day01", "--update", *TEAM)
    writer.run_command(*update)
    if IS_CONTROL:
        owner.run_command(*update)
    # The others keep a copy of most chunks, but can confirm none.
    network.stop_nodes(range(2, NODE_COUNT - 1))

    start_time = time.monotonic()
    outcome = owner.try_command(*update, "--retry-for", f"{RETRY_FOR_S}s")
    elapsed_s = time.monotonic() - start_time
    assert_no_bug(
        elapsed_s > FILE_COUNT / 2 * RETRY_FOR_S,
        f"the update took {elapsed_s:.0f} s: {describe_outcome(outcome)}",
    )
