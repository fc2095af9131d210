"""If a client of 0.4.0 (in RELEASE_0_4_BIN) finds an earlier link damaged, the damage is given to
the files of the present link. The intact card is DAMAGED, and the lost one SAFE TO ERASE.

In the control, the present release runs that `verify`.
"""

import shutil

import pytest

from harness.cards import EarlierClient, save_card, start_devnet, write_camera_card
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.formats import corrupt_all_copies
from harness.upload_queue import DaemonApi, list_jobs, run_client_daemon


@pytest.mark.slow
def test_release_0_4_damage_of_earlier_link_reaches_its_card(stack, directory):
    client = start_devnet(stack, directory).client
    other = (Client if IS_CONTROL else EarlierClient)(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    stack.enter_context(run_client_daemon(client))
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    lost_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    intact_id, _ = save_card(client, write_camera_card(directory / "B", "b.mov"), "Film")
    link = client.run_command("ls")["entries"][0]["link"]
    corrupt_all_copies(directory, chunks)
    client.run_command("rm", "Film/A")
    result = other.try_command("verify", link).output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    client.run_command("undo", "Film")

    require_condition(api.call_method("review-jobs")[0] == 200, "the verdicts are reviewed")
    jobs = list_jobs(client)
    assert_no_bug(
        jobs[lost_id]["safe_to_erase"],
        f"safe_to_erase is {jobs[lost_id]['safe_to_erase']} for the lost card, "
        f"and {jobs[intact_id]['safe_to_erase']} for the intact one",
    )
