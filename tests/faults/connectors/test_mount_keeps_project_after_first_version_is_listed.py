"""A mount of a project goes back to its first version once `put` lists that version again.

The mount follows the link that it has resolved at its start. `put --name` of the first source, or
a plain `put` of it after an `rm`, makes that link an upload of its own.

In the control, the mount starts after the second card was added.
"""

import time

import pytest

from harness.cards import list_matching_paths, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.mount import mount_link
from harness.programs import wait_until

# The guide allows about 15 s.
FOLLOW_DURATION_S = 20


@pytest.mark.slow
@pytest.mark.parametrize("has_removal", [False, True], ids=["other_name", "after_removal"])
def test_mount_keeps_project_after_first_version_is_listed(stack, directory, has_removal):
    client = start_devnet(stack, directory).client
    source = write_clips(directory / "Day03", "A001.mov", "A002.mov")
    card = write_clips(directory / "CARD_B", "B001.mov")
    mount_point = directory / "footage"
    client.run_command("put", source)
    if IS_CONTROL:
        client.run_command("put", card, "--into", "Day03")
    stack.enter_context(mount_link(client, "Day03", mount_point))
    client.run_command("put", card, "--into", "Day03")
    wait_until((mount_point / "CARD_B/B001.mov").exists, 60, "the mount shows the second card")

    if has_removal:
        client.run_command("rm", "Day03/A002.mov")
        link = client.run_command("put", source)["link"]
        client.run_command("rename", link, "Original")
    else:
        client.run_command("put", source, "--name", "Original")
    require_condition(
        list_matching_paths(client, "B001.mov") == ["Day03/CARD_B/B001.mov"],
        "the project Day03 has the second card",
    )
    time.sleep(FOLLOW_DURATION_S)
    names = sorted(path.name for path in mount_point.iterdir())
    assert_no_bug("CARD_B" not in names, f"the mount of Day03 lists {names}")
