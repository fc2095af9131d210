"""No check passes after a card's removal, or after damage that release 0.4.0 (in RELEASE_0_4_BIN)
has found, while no daemon runs. A removal in its own home also ends SAFE TO ERASE in `queue list`.

In the controls, the card is only moved, and no chunk is damaged.
"""

import shutil

import pytest

from harness.cards import (
    EarlierClient,
    describe_job,
    run_both_checks,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state


def copy_account(client, other):
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    return other


@pytest.mark.parametrize("variant", ["own_home", "other_home", "team", "offline"])
def test_queue_list_follows_removal_without_daemon(stack, directory, variant):
    network = start_devnet(stack, directory)
    client = editor = network.client
    team_options = []
    if variant == "other_home":
        editor = copy_account(client, Client(directory / "other"))
    if variant == "team":
        team_id = client.run_command("team", "create", "Crew")["account"]
        network.run_ledger_command("deposit", team_id, 10**9, "--reference", "crew")
        team_options = ["--team", "Crew"]
    job_ids = []
    with run_client_daemon(client):
        for name in "AB":
            card = write_camera_card(directory / name, "a.mov", MIB)
            job_ids.append(add_job(client, card, "--into", "Film", "--verify", *team_options))
            wait_for_state(client, job_ids[-1], "saved")
    edit = ["mv", "Film/A", "Film/C"] if IS_CONTROL else ["rm", "Film/A"]
    editor.run_command(*edit, *team_options)
    if variant == "offline":
        stack.close()

    if variant != "other_home":
        edited = list_jobs(client)[job_ids[0]]
        assert_no_bug(edited["safe_to_erase"] != IS_CONTROL, describe_job(edited))
    is_online = variant != "offline"
    for job_id, is_expected in zip(job_ids, (IS_CONTROL and is_online, is_online), strict=True):
        results = run_both_checks(client, job_id, "--retry-for", "3s")
        assert_no_bug(results != [is_expected] * 2, f"the checks of job {job_id} give {results}")
        assert list_jobs(client)[job_id]["verified_unix_time_s"]


@pytest.mark.slow
def test_queue_list_follows_damage_of_release_0_4(stack, directory):
    client = start_devnet(stack, directory).client
    other = copy_account(client, EarlierClient(directory / "other"))
    with run_client_daemon(client):
        job_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov", MIB), "Film")
    corrupt_all_copies(directory, [] if IS_CONTROL else chunks)
    result = other.try_command("verify", "Film").output["result"]
    require_condition(IS_CONTROL or result == "damaged", "verify has found the damage")

    results = run_both_checks(client, job_id)
    assert_no_bug(results != [IS_CONTROL] * 2, f"the checks give {results}")
