"""A job is not SAFE TO ERASE once `verify` has found its upload damaged.

The card is still in the reader, and is the only copy. In the control, no chunk is damaged.
"""

from harness.cards import fetch_contents, is_called_safe, write_camera_card
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


def test_job_verdict_follows_found_damage(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    card = write_camera_card(directory / "A001", "a.mov", 8 * MIB)
    stack.enter_context(run_client_daemon(client))
    job_id = add_job(client, card, "--verify")
    require_condition(wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified")
    if not IS_CONTROL:
        corrupt_all_copies(directory, list_full_chunks(client.home)[:4])
    client.try_command("verify", "A001", "--retry-for", "5s")
    verdicts = [entry["verdict"] for entry in client.run_command("ls")["entries"]]
    require_condition(IS_CONTROL or "damaged" in str(verdicts), f"ls shows damage: {verdicts}")
    is_safe = is_called_safe(client, job_id)
    contents = fetch_contents(client, "A001", directory / "output")
    is_saved = next(card.rglob("a.mov")).read_bytes() in contents
    assert_no_bug(
        is_safe and not is_saved,
        f"ls has {verdicts}; safe_to_erase={is_safe}; get works: {is_saved}",
    )
