"""In an outage, a running mount of a team's project fails each read, also of pinned files.

Its own home has given the team a new secret and saved a card just before the ledger failed. The
mount reads those records from the home, but not the roster that they need.

In the control, the team keeps its secret.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.mount import mount_link
from harness.s3_requests import BUCKET
from harness.team_network import TEAM, TEAM_NAME, Production

# The guide allows about 15 s.
FOLLOW_DURATION_S = 20


def try_read(path):
    try:
        return path.read_bytes()
    except OSError as error:
        return error.strerror


@pytest.mark.slow
@pytest.mark.parametrize("change", ["remove", "rotate"])
def test_mount_outlasts_roster_change_in_outage(stack, directory, change):
    production = Production(stack, directory, 5)
    owner = production.owner
    member = production.add_member("member", "reader")
    production.add_card(owner, "A", BUCKET)
    owner.run_command("pin", BUCKET, *TEAM)
    expected_content = (directory / "cards/A/A.mov").read_bytes()
    stack.enter_context(mount_link(owner, BUCKET, directory / "footage", *TEAM))
    clip = directory / "footage/A/A.mov"
    require_condition(try_read(clip) == expected_content, "the mount has the clip")

    commands = {
        "remove": ("team", "remove", TEAM_NAME, member.get_account()),
        "rotate": ("key", "rotate"),
    }
    if not IS_CONTROL:
        owner.run_command(*commands[change])
    production.add_card(owner, "B", BUCKET)
    production.network.ledgers[0].kill()
    time.sleep(FOLLOW_DURATION_S)

    new_mount_point = directory / "new-footage"
    stack.enter_context(mount_link(owner, BUCKET, new_mount_point, *TEAM))
    require_condition(
        try_read(new_mount_point / "A/A.mov") == expected_content, "a new mount has the clip"
    )
    content = try_read(clip)
    assert_no_bug(content != expected_content, f"the running mount gives {content[:30]!r}")
