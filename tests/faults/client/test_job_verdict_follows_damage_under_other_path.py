"""A job is not SAFE TO ERASE once `verify` has found its card damaged, whichever path named it.

With "moved", the card was moved within its project, and `verify` gets the link and path that
`queue list` prints. With "decomposed", the card's name is in NFD, as macOS stores it, and `verify`
gets that name. In the control, the card is not moved, or its name is in NFC.
"""

import unicodedata

import pytest

from harness.cards import (
    fetch_contents,
    is_called_safe,
    write_camera_card,
)
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.parametrize("trigger", ["moved", "decomposed"])
def test_job_verdict_follows_damage_under_other_path(stack, directory, trigger):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    form = "NFD" if trigger == "decomposed" and not IS_CONTROL else "NFC"
    name = "A001" if trigger == "moved" else unicodedata.normalize(form, "Café")
    card = write_camera_card(directory / name, "a.mov", 8 * MIB)
    stack.enter_context(run_client_daemon(client))
    job_id = add_job(client, card, "--into", "Film/Dya03", "--verify")
    job = wait_for_state(client, job_id, "saved")
    require_condition(job["safe_to_erase"], "the job is verified")
    if trigger == "moved" and not IS_CONTROL:
        client.run_command("mv", "Film/Dya03", "Film/Day03")
    corrupt_all_copies(directory, list_full_chunks(client.home)[:4])
    root = job["link"] if trigger == "moved" else "Film"
    outcome = client.try_command("verify", f"{root}/{job['path']}", "--source", card)
    verdicts = [entry["verdict"] for entry in client.run_command("ls")["entries"]]
    require_condition(verdicts[0]["result"] == "damaged", "verify has recorded the damage")

    is_safe = is_called_safe(client, job_id)
    contents = fetch_contents(client, "Film", directory / "output")
    is_saved = next(card.rglob("a.mov")).read_bytes() in contents
    assert_no_bug(
        is_safe and not is_saved,
        f"verify: {describe_outcome(outcome)}; ls has {verdicts}; "
        f"safe_to_erase={is_safe}; get works: {is_saved}",
    )
