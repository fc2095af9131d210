"""A removed card is not SAFE TO ERASE after the move of a directory with an equivalent name.

The project has "Día1" in both Unicode forms, as from a keyboard and from a drive of macOS.
In the control, the names are not equivalent.
"""

from harness.cards import list_matching_paths, save_card, start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.upload_queue import DaemonApi, list_jobs, run_client_daemon

COMPOSED_NAME = "D\u00eda1"
OTHER_NAME = "Dia1" if IS_CONTROL else "Di\u0301a1"


def test_moved_unicode_sibling_hides_no_removal(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    card = write_camera_card(directory / "A001", "a.mov")
    job_id, _ = save_card(client, card, f"Film/{COMPOSED_NAME}")
    client.run_command("put", write_clips(directory / "Film", f"{OTHER_NAME}/a.wav"), "--update")
    client.run_command("mv", f"Film/{OTHER_NAME}", "Film/Sound")
    client.run_command("rm", f"Film/{COMPOSED_NAME}")
    require_condition(not list_matching_paths(client, "*.mov"), "no project has the clip")

    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    status, _ = api.call_method("check-card", job_id=job_id)
    job = list_jobs(client)[job_id]
    verdict = client.try_command("verify", f"{job['link']}/{job['path']}", "--source", card).output
    assert_no_bug(
        job["safe_to_erase"] or verdict.get("safe_to_erase"),
        f"the job has safe_to_erase={job['safe_to_erase']}; check-card: {status};"
        f" verify --source has safe_to_erase={verdict.get('safe_to_erase')}",
    )
