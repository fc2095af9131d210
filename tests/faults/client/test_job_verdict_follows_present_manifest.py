"""A job is not SAFE TO ERASE once `verify` has found that its project's name no longer leads to
its clip.

An update or a `mv` has rewritten the card's directory, another card has followed, and both copies
of the rewritten manifest chunk are lost. In the control, no card follows.
"""

import pytest

from harness.cards import (
    is_called_safe,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.formats import corrupt_all_copies, list_root_addresses
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
@pytest.mark.parametrize("change", ["update", "move"])
def test_job_verdict_follows_present_manifest(stack, directory, change):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "A", "a.mov")
    job_id, _ = save_card(client, card, "Film")
    if change == "update":
        write_camera_card(card, "b.mov")
        client.run_command("put", card, "--into", "Film", "--update")
    else:
        client.run_command("mv", "Film/A/DCIM/100MEDIA/a.mov", "Film/A/DCIM/100MEDIA/take.mov")
    link = client.run_command("ls")["entries"][0]["link"]
    if not IS_CONTROL:
        client.run_command("put", write_camera_card(directory / "B", "c.mov"), "--into", "Film")
    corrupt_all_copies(directory, list_root_addresses(link))
    result = client.try_command("verify", "Film/A").output["result"]
    require_condition(result == "damaged", "verify has found the damage")

    is_safe = is_called_safe(client, job_id)
    outcome = client.try_command("get", "Film/A", directory / "output", "--retry-for", "3s")
    clips = [path.name for path in (directory / "output").rglob("*.mov")]
    assert_no_bug(
        is_safe,
        f"safe_to_erase={is_safe}; get: {describe_outcome(outcome)}, {clips}",
    )
