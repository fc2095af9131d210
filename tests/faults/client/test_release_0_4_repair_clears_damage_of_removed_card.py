"""A card that was never damaged is not DAMAGED after a client of 0.4.0 (in RELEASE_0_4_BIN) has
found and repaired damage in a project from which the card was removed.

In the control, the present release does that.
"""

import shutil

import pytest

from harness.cards import (
    EarlierClient,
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
def test_release_0_4_repair_clears_damage_of_removed_card(stack, directory):
    client = start_devnet(stack, directory).client
    other = (Client if IS_CONTROL else EarlierClient)(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "A", "a.mov")
    save_card(client, card, "Film")
    _, chunks = save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    job_id, _ = save_card(client, card, "Trailer")
    client.run_command("rm", "Film/A")
    corrupt_all_copies(directory, chunks[:1])
    result = other.try_command("verify", "Film").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    other.run_command("repair", "Film")
    require_condition(other.run_command("verify", "Film")["result"] == "intact", "it is repaired")

    is_safe = all(run_both_checks(client, job_id))
    verdicts = {entry["name"]: entry["verdict"] for entry in client.run_command("ls")["entries"]}
    assert_no_bug(not is_safe, f"safe_to_erase={is_safe}; ls shows {verdicts}")
