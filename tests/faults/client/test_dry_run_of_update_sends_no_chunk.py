"""`put --update --dry-run` sends no lost chunk, and does not keep the update from sending it.

In the control, nothing is lost.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.team_network import TEAM, Production

CLIP_SIZE = 4 * MIB


@pytest.mark.parametrize("options", [(), pytest.param(TEAM, marks=pytest.mark.slow)])
def test_dry_run_of_update_sends_no_chunk(stack, directory, options):
    owner = Production(stack, directory, 5).owner
    clip = write_random_file(directory / "A001/a.mov", CLIP_SIZE)
    owner.run_command("put", clip.parent, *options)
    addresses = [
        address
        for path in (owner.home / "state.sqlite", *owner.home.glob("teams/*.sqlite"))
        for (address,) in execute_sql(path, f"SELECT address FROM saved_chunks WHERE size = {MIB}")
    ]
    corrupt_all_copies(directory, [] if IS_CONTROL else addresses)

    estimate = owner.run_command("put", clip.parent, "--update", "--dry-run", *options)
    assert_no_bug(estimate["sent_bytes"] >= MIB or estimate["unpaid_chunk_count"], f"{estimate}")
    assert owner.run_command("put", clip.parent, "--update", *options)["paid_amount"] == 0
    owner.run_command("get", "A001", directory / "output", *options)
    assert (directory / "output/a.mov").read_bytes() == clip.read_bytes()
