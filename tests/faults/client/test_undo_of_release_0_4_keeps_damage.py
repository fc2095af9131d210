"""A damaged card stays DAMAGED if a client of 0.4.0 (in RELEASE_0_4_BIN) undoes its removal.

While it is removed, `verify` finds the rest of its project intact. The control omits that `verify`.
"""

import shutil

import pytest

from harness.cards import (
    EarlierClient,
    is_called_safe,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_undo_of_release_0_4_keeps_damage(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    cards = [write_camera_card(directory / name, "a.mov") for name in "AB"]
    job_id, chunks = save_card(client, cards[0], "Film")
    save_card(client, cards[1], "Film")
    other = EarlierClient(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*", "daemon*"))
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Film").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    client.run_command("rm", "Film/A")
    if not IS_CONTROL:
        client.run_command("verify", "Film")
    other.run_command("undo", "Film")

    assert_no_bug(is_called_safe(client, job_id), "the damaged card is safe to erase")
