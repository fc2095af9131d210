"""A lost card is not SAFE TO ERASE in its home after another home has found the damage.

That home runs `verify --all` while the card is removed, and then `undo`. One of the two copies of
the earlier link's root is lost too. In the control, both are intact.
"""

import shutil

import pytest

from harness.cards import (
    run_both_checks,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.devnet import Client
from harness.fault_test import (
    IS_CONTROL,
    assert_no_bug,
    describe_outcome,
    log_message,
)
from harness.formats import corrupt_all_copies, list_root_addresses
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_lost_root_copy_hides_no_damage_of_removed_card(stack, directory):
    client = start_devnet(stack, directory).client
    other = Client(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    job_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    link = client.run_command("ls")["entries"][0]["link"]
    other.run_command("rm", "Film/A")
    corrupt_all_copies(directory, chunks + ([] if IS_CONTROL else list_root_addresses(link)[1:]))
    log_message("verify:", describe_outcome(other.try_command("verify", "--all")))
    other.run_command("undo", "Film")

    is_safe = any(run_both_checks(client, job_id))
    verdicts = {entry["name"]: entry["verdict"] for entry in client.run_command("ls")["entries"]}
    assert_no_bug(is_safe, f"safe_to_erase={is_safe}; ls shows {verdicts}")
