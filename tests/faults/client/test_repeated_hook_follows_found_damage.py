"""--on-complete gets no LARKSPUR_JOB_SAFE_TO_ERASE=true for a card that `verify` has found lost.

The daemon stops during the command, and repeats it at its next start. The failed verification
has ended SAFE TO ERASE by then.
"""

import pytest

from harness.cards import (
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import assert_no_bug, require_condition
from harness.formats import corrupt_all_copies
from harness.programs import wait_until
from harness.upload_queue import list_jobs, run_client_daemon


@pytest.mark.slow
def test_repeated_hook_follows_found_damage(stack, directory):
    client = start_devnet(stack, directory).client
    marker_path, output_path = directory / "marker", directory / "output"
    blocking_hook = ("--on-complete", f"touch {marker_path}; sleep 500")
    with run_client_daemon(client, *blocking_hook):
        job_id, chunks = save_card(client, write_camera_card(directory / "A001", "a.mov"), "Film")
        wait_until(marker_path.exists, 30, "the command runs")
    corrupt_all_copies(directory, chunks)
    result = client.try_command("verify", "Film", "--retry-for", "5s").output["result"]
    require_condition(result == "damaged", "verify has found the damage")
    require_condition(not list_jobs(client)[job_id]["safe_to_erase"], "the verdict is withdrawn")
    hook = f"echo $LARKSPUR_JOB_SAFE_TO_ERASE > {output_path}"
    stack.enter_context(run_client_daemon(client, "--on-complete", hook))
    value = wait_until(
        lambda: output_path.exists() and output_path.read_text(), 30, "it is repeated"
    )
    assert_no_bug(value.strip() != "false", f"LARKSPUR_JOB_SAFE_TO_ERASE={value.strip()}")
