"""The card check does not pass for a card that has gained a clip which is not saved.

The job's exclusion matched nothing when the card was saved, and matches the later clip. In the
control, the later clip has another extension.
"""

from harness.cards import check_job, start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.upload_queue import DaemonApi, add_job, run_client_daemon, wait_for_state


def test_card_check_names_later_excluded_clip(stack, directory):
    client = start_devnet(stack, directory).client
    card = write_camera_card(directory / "A001", "a.mov")
    stack.enter_context(run_client_daemon(client))
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    job_id = add_job(client, card, "--exclude", "*.mp4", "--verify")
    wait_for_state(client, job_id, "saved")
    write_camera_card(card, "b.mov" if IS_CONTROL else "b.mp4")

    is_safe = check_job(client, job_id)
    (job,) = api.call_method("get-state")[1]["jobs"]
    facts = {key: job[key] for key in ("safe_to_erase", "has_exclusions", "skipped_count")}
    assert_no_bug(
        is_safe and not job["has_exclusions"],
        f"the page's job has {facts}",
    )
