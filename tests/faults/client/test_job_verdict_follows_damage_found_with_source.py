"""A job is not SAFE TO ERASE once `verify --source` has found chunks of its card unavailable.

The card is still in the reader, and is the only copy. In the control, `verify` has no `--source`.
"""

from harness.cards import fetch_contents, is_called_safe, write_camera_card
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


def test_job_verdict_follows_damage_found_with_source(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    card = write_camera_card(directory / "A001", "a.mov", 8 * MIB)
    stack.enter_context(run_client_daemon(client))
    job_id = add_job(client, card, "--verify")
    require_condition(wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified")
    corrupt_all_copies(directory, list_full_chunks(client.home)[:4])
    options = [] if IS_CONTROL else ["--source", card]
    outcome = client.try_command("verify", "A001", *options)
    require_condition(outcome.exit_status != 0, "verify has found the damage")

    is_safe = is_called_safe(client, job_id)
    verdicts = [entry["verdict"] for entry in client.run_command("ls")["entries"]]
    contents = fetch_contents(client, "A001", directory / "output")
    is_saved = next(card.rglob("a.mov")).read_bytes() in contents
    assert_no_bug(
        is_safe and not is_saved,
        f"verify: {describe_outcome(outcome)}; ls has {verdicts}; "
        f"safe_to_erase={is_safe}; get works: {is_saved}",
    )
