"""A lost card is not SAFE TO ERASE in its home after another home has found the damage.

That home runs `verify --all` while the card is removed, and then `undo`. One of the two copies of
the earlier link's root is lost too. In the control, both are intact.
"""

import shutil

import pytest

from harness.cards import save_card, start_devnet, write_camera_card
from harness.devnet import Client
from harness.fault_test import (
    IS_CONTROL,
    assert_no_bug,
    describe_outcome,
    log_message,
    require_condition,
)
from harness.formats import corrupt_all_copies, list_root_addresses
from harness.upload_queue import DaemonApi, list_jobs, run_client_daemon


@pytest.mark.slow
def test_lost_root_copy_hides_no_damage_of_removed_card(stack, directory):
    client = start_devnet(stack, directory).client
    other = Client(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    job_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    link = client.run_command("ls")["entries"][0]["link"]
    other.run_command("rm", "Film/A")
    corrupt_all_copies(directory, chunks + ([] if IS_CONTROL else list_root_addresses(link)[1:]))
    log_message("verify:", describe_outcome(other.try_command("verify", "--all")))
    other.run_command("undo", "Film")
    result = other.run_command("ls")["entries"][0]["verdict"]["result"]
    require_condition(result == "damaged", "the other home knows the damage")

    require_condition(api.call_method("review-jobs")[0] == 200, "the verdicts are reviewed")
    is_safe = list_jobs(client)[job_id]["safe_to_erase"]
    verdicts = {entry["name"]: entry["verdict"] for entry in client.run_command("ls")["entries"]}
    assert_no_bug(is_safe, f"safe_to_erase={is_safe}; ls shows {verdicts}")
