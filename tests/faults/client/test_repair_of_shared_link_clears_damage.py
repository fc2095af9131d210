"""A card that `repair` of its shared link has restored is not DAMAGED in the account's other home.

`verify` of that link has published the damage. In the control, both commands name the project.
"""

import pytest

from harness.cards import run_both_checks, save_card, write_camera_card
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.formats import corrupt_all_copies
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_repair_of_shared_link_clears_damage(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    other, _ = network.recover_client("other", network.copy_recovery_kit(client))
    stack.enter_context(run_client_daemon(client))
    job_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    upload = "Film" if IS_CONTROL else client.run_command("share", "Film/A")["link"]
    corrupt_all_copies(directory, chunks[:1])
    outcome = other.try_command("verify", upload, "--retry-for", "5s")
    require_condition(outcome.output["result"] == "damaged", "verify has found the damage")
    other.run_command("repair", upload)
    require_condition(other.run_command("verify", upload)["result"] == "intact", "it is intact")

    is_safe = all(run_both_checks(client, job_id))
    verdict = client.run_command("ls")["entries"][0]["verdict"]
    assert_no_bug(not is_safe, f"safe_to_erase={is_safe}; ls shows {verdict}")
