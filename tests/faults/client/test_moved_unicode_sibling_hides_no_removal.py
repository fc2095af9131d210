"""A removed card is not SAFE TO ERASE after the move of a directory with an equivalent name.

The project has "Día1" in both Unicode forms, as from a keyboard and from a drive of macOS.
In the control, the names are not equivalent.
"""

from harness.cards import (
    is_called_safe,
    list_matching_paths,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.upload_queue import list_jobs, run_client_daemon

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

    is_safe = is_called_safe(client, job_id)
    job = list_jobs(client)[job_id]
    verdict = client.try_command("verify", f"{job['link']}/{job['path']}", "--source", card).output
    assert_no_bug(
        is_safe or verdict.get("safe_to_erase"),
        f"the job has safe_to_erase={is_safe};"
        f" verify --source has safe_to_erase={verdict.get('safe_to_erase')}",
    )
