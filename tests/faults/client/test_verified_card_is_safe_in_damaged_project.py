"""A card that is saved and verified after its project was found damaged is SAFE TO ERASE.

Only an earlier card has lost chunks. In the control, `verify` names that card, not the project.
"""

from harness.cards import fetch_contents, run_both_checks, write_camera_card
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


def test_verified_card_is_safe_in_damaged_project(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    old_card = write_camera_card(directory / "A001", "a.mov", 8 * MIB)
    client.run_command("put", old_card, "--into", "Film")
    corrupt_all_copies(directory, list_full_chunks(client.home)[:4])
    outcome = client.try_command("verify", "Film/A001" if IS_CONTROL else "Film")
    require_condition(outcome.exit_status != 0, "verify has found the damage")

    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "B001", "b.mov", 2 * MIB)
    job_id = add_job(client, card, "--verify", "--into", "Film")
    wait_for_state(client, job_id, "saved")
    client.run_command("verify", "Film/B001", "--source", card)
    contents = fetch_contents(client, "Film/B001", directory / "output")
    require_condition(next(card.rglob("b.mov")).read_bytes() in contents, "B001 is intact")
    assert_no_bug(not all(run_both_checks(client, job_id)), "the checks of B001")
