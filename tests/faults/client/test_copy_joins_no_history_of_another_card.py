"""A copy that is reported as verified has no MHL history that contradicts it.

The first card's clips are moved out of its copy, which leaves `ascmhl` there. The next card has
the same volume name and clip name. In the control, `ascmhl` is moved too.
"""

import shutil
from pathlib import Path

import pytest

from harness.cards import ENDED_STATES, start_devnet, wait_for_job
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file
from harness.upload_queue import add_job, run_client_daemon


@pytest.mark.parametrize("command", ["put", "queue"])
def test_copy_joins_no_history_of_another_card(stack, directory, command):
    client = start_devnet(stack, directory).client
    card, drive, project = directory / "EOS_DIGITAL", directory / "drive", directory / "project"
    write_random_file(card / "DCIM/100CANON/MVI_0001.MOV", 2 * MIB)
    client.run_command("put", card, "--copy-to", drive)
    project.mkdir()
    for name in ["DCIM", "ascmhl"] if IS_CONTROL else ["DCIM"]:
        shutil.move(drive / card.name / name, project)

    write_random_file(card / "DCIM/100CANON/MVI_0001.MOV", 3 * MIB)
    if command == "put":
        result = client.try_command("put", card, "--copy-to", drive, "--verify").output
    else:
        job_id = add_job(client, card, "--copy-to", drive, "--verify")
        with run_client_daemon(client):
            result = wait_for_job(client, job_id, ENDED_STATES, 60)
    verified_paths = [
        Path(copy["path"]) for copy in result.get("copies", []) if copy["is_verified"]
    ]
    if not verified_paths:
        return
    generations = [path.read_text() for path in verified_paths[0].glob("ascmhl/*.mhl")]
    failed_count = sum(text.count('action="failed"') for text in generations)
    check = client.try_command("put", verified_paths[0], "--verify")
    assert_no_bug(
        failed_count > 0 or check.exit_status != 0,
        f"the copy is verified, safe_to_erase={result.get('safe_to_erase')}; its history marks "
        f"{failed_count} clips as failed, and `put --verify` of it gives {describe_outcome(check)}",
    )
