"""A card is not DAMAGED in its home after another home has repaired it and verified its project.

The card is in "Trailer", and was removed from "Film", where `repair --all` restores the lost chunk.
In the control, it was not removed.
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
    require_condition,
)
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_repair_of_removed_card_damages_no_other_project(stack, directory):
    client = start_devnet(stack, directory).client
    other = Client(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "A", "a.mov")
    _, chunks = save_card(client, card, "Film")
    save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    if not IS_CONTROL:
        other.run_command("rm", "Film/A")
    job_id, _ = save_card(client, card, "Trailer")
    corrupt_all_copies(directory, chunks[:1])
    other.run_command("repair", "--all")
    require_condition(other.run_command("verify", "--all")["result"] == "intact", "it is repaired")

    is_safe = all(run_both_checks(client, job_id))
    verdicts = {entry["name"]: entry["verdict"] for entry in client.run_command("ls")["entries"]}
    assert_no_bug(not is_safe, f"safe_to_erase={is_safe}; ls shows {verdicts}")
