"""After a client of 0.4.0 (in RELEASE_0_4_BIN) has found an earlier link damaged, the lost card is
not safe to erase, and the intact one is.

In the control, the present release runs that `verify`.
"""

import shutil

import pytest

from harness.cards import (
    EarlierClient,
    is_called_safe,
    run_both_checks,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_release_0_4_damage_of_earlier_link_reaches_its_card(stack, directory):
    client = start_devnet(stack, directory).client
    other = (Client if IS_CONTROL else EarlierClient)(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    lost_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    intact_id, _ = save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    link = client.run_command("ls")["entries"][0]["link"]
    corrupt_all_copies(directory, chunks)
    client.run_command("rm", "Film/A")
    result = other.try_command("verify", link).output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    client.run_command("undo", "Film")

    assert_no_bug(is_called_safe(client, lost_id), "the lost card")
    assert_no_bug(not all(run_both_checks(client, intact_id)), "the intact card")
