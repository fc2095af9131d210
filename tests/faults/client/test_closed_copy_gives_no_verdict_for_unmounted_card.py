"""A card that has failed to mount gets SAFE TO ERASE from the record of an earlier card.

The earlier card's `put --copy-to` was interrupted, and then either completed by a plain `put` or
removed with `forget`, so `ls` lists nothing as unfinished. In the control, the interrupted command
itself is repeated.
"""

import shutil

import pytest

from harness.cards import interrupt_after_copy, list_unfinished_uploads, write_camera_card
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition


@pytest.mark.parametrize("variant", ["plain_put", "forget"])
def test_closed_copy_gives_no_verdict_for_unmounted_card(stack, directory, variant):
    client = stack.enter_context(run_devnet(directory / "network", 7)).client
    mount_point = directory / "CARD"
    copy_options = ["--copy-to", directory / "ssd", "--update", "--verify"]

    write_camera_card(mount_point, "CLIP0001.MP4")
    interrupt_after_copy(client, mount_point, "--into", "Film/Day01", *copy_options)
    if IS_CONTROL:
        client.run_command("put", mount_point, "--into", "Film/Day01", *copy_options)
    elif variant == "plain_put":
        client.run_command("put", mount_point, "--into", "Film/Day01", "--verify")
    if list_unfinished_uploads(client):
        client.run_command("forget", mount_point)
    require_condition(not list_unfinished_uploads(client), "ls lists no unfinished upload")

    # The next day's card is not mounted, so its mount point is empty.
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    outcome = client.try_command("put", mount_point, "--into", "Film/Day02", *copy_options)
    assert_no_bug(
        outcome.output.get("safe_to_erase") or outcome.exit_status == 0,
        f"put of an empty mount point, with no unfinished upload: {describe_outcome(outcome)}, "
        f"safe_to_erase={outcome.output.get('safe_to_erase')}, path={outcome.output.get('path')}",
    )
