"""A lost card is not SAFE TO ERASE after the `undo` of another home has listed it again.

That home has found the damage with `verify --all` while the card was removed. In the control, it
verifies the earlier link instead.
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
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_damage_of_removed_card_reaches_other_home(stack, directory):
    client = start_devnet(stack, directory).client
    other = Client(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    job_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    link = client.run_command("ls")["entries"][0]["link"]
    other.run_command("rm", "Film/A")
    corrupt_all_copies(directory, chunks)
    outcome = other.try_command("verify", link if IS_CONTROL else "--all")
    log_message("verify:", outcome.exit_status, outcome.output["result"])
    other.run_command("undo", "Film")

    is_safe = any(run_both_checks(client, job_id))
    verdict = client.run_command("ls")["entries"][0]["verdict"]
    assert_no_bug(is_safe, f"safe_to_erase={is_safe}; ls shows {verdict}")
