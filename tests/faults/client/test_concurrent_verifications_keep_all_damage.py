"""Two computers that find damage in different cards of a project leave neither safe to erase.

Their `verify --source` runs overlap. In the control, the second starts after the first has ended.
"""

import json
import shutil

import pytest

from harness.cards import (
    is_called_safe,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_concurrent_verifications_keep_all_damage(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    cards = [write_camera_card(directory / name, "a.mov", 4 * MIB) for name in "AB"]
    saved = [save_card(client, card, "Film") for card in cards]
    other = Client(directory / "other")
    ignore_state = shutil.ignore_patterns("*.sqlite*", "daemon*")
    shutil.copytree(client.home, other.home, ignore=ignore_state)
    corrupt_all_copies(directory, saved[0][1] + saved[1][1])
    processes = []
    for computer, card in zip((client, other), cards, strict=True):
        processes.append(computer.start_command("verify", f"Film/{card.name}", "--source", card))
        if IS_CONTROL:
            processes[-1].wait()
    outputs = [json.loads(process.communicate()[0]) for process in processes]
    require_condition(all(output["missing_count"] for output in outputs), f"damage: {outputs}")

    verdicts = [is_called_safe(client, job_id) for job_id, _ in saved]
    assert_no_bug(any(verdicts), f"safe_to_erase: {verdicts}")
