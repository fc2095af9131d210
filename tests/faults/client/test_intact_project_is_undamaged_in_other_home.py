"""A card passes its checks after another home has repaired and verified its whole project.

Only the mirror of the project's root was lost, and the `repair` of another card has restored it.
In the control, `repair` gets the whole project.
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
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.formats import corrupt_all_copies, list_root_addresses
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_intact_project_is_undamaged_in_other_home(stack, directory):
    client = start_devnet(stack, directory).client
    other = Client(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    job_id, _ = save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    link = client.run_command("ls")["entries"][0]["link"]
    corrupt_all_copies(directory, list_root_addresses(link)[1:])
    result = other.try_command("verify", "Film").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    other.run_command("repair", "Film" if IS_CONTROL else "Film/A")
    require_condition(other.run_command("verify", "Film")["result"] == "intact", "it is repaired")

    is_safe = all(run_both_checks(client, job_id))
    verdict = client.run_command("ls")["entries"][0]["verdict"]
    assert_no_bug(not is_safe, f"safe_to_erase={is_safe}; ls shows {verdict}")
