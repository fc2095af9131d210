"""An intact project keeps its verdict beside a repaired project that was damaged again.

The home reads the findings only after card Z has lost its manifest and card B a chunk of data. In
the control, Z keeps its manifest.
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
    require_condition,
)
from harness.formats import corrupt_all_copies, list_root_addresses
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_blocked_intact_finding_withdraws_no_other_verdict(stack, directory):
    client = start_devnet(stack, directory).client
    other = Client(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    with run_client_daemon(client):
        job_id, _ = save_card(client, write_camera_card(directory / "C", "c.mov"), "Intact")
        save_card(client, write_camera_card(directory / "Z", "z.mov"), "Film")
        client.run_command("mv", "Film/Z/DCIM/100MEDIA/z.mov", "Film/Z/DCIM/100MEDIA/take.mov")
        entries = client.run_command("ls")["entries"]
        link = next(entry["link"] for entry in entries if entry["name"] == "Film")
        _, chunks = save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    corrupt_all_copies(directory, chunks[:1])
    other.try_command("verify", "Film")
    other.run_command("repair", "Film")
    corrupt_all_copies(directory, chunks[1:2] + ([] if IS_CONTROL else list_root_addresses(link)))
    result = other.try_command("verify", "Film/B").output["result"]
    require_condition(result == "damaged", "verify has found the damage")

    stack.enter_context(run_client_daemon(client))
    log_message("ls:", [entry["verdict"] for entry in client.run_command("ls")["entries"]])
    log_message("verify:", describe_outcome(client.try_command("verify", "Intact")))
    is_safe = all(run_both_checks(client, job_id))
    assert_no_bug(not is_safe, f"safe_to_erase={is_safe}")
