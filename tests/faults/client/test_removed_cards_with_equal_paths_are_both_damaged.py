"""A lost card fails its checks, also if another lost one had the same paths in a project.

Both were removed from it before another home runs `verify --all`. The first is also in a project
that is forgotten meanwhile. In the control, the clips have different names.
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
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.formats import corrupt_all_copies
from harness.upload_queue import list_jobs, run_client_daemon


@pytest.mark.slow
def test_removed_cards_with_equal_paths_are_both_damaged(stack, directory):
    client = start_devnet(stack, directory).client
    other = Client(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    first_card = write_camera_card(directory / "1/A", "a.mov")
    _, chunks = save_card(client, first_card, "Film")
    job_id, _ = save_card(client, first_card, "Trailer")
    link = list_jobs(client)[job_id]["link"]
    other.run_command("forget", "Trailer")
    other.run_command("rm", "Film/A")
    card = write_camera_card(directory / "2/A", "c.mov" if IS_CONTROL else "a.mov")
    chunks += save_card(client, card, "Film")[1]
    other.run_command("rm", "Film/A")
    corrupt_all_copies(directory, chunks)
    other.try_command("verify", "--all", "--retry-for", "5s")
    other.run_command("rename", link, "Trailer")

    is_safe = any(run_both_checks(client, job_id))
    verdicts = {entry["name"]: entry["verdict"] for entry in client.run_command("ls")["entries"]}
    assert_no_bug(is_safe, f"safe_to_erase={is_safe}; ls shows {verdicts}")
