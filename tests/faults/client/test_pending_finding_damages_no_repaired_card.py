"""A repaired card stays SAFE TO ERASE when another home runs `ls` after an older finding.

That home found the damage while the account was frozen, so its record failed.
The control has no freeze.
"""

import pytest

from harness.cards import run_both_checks, save_card, write_camera_card
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.formats import corrupt_all_copies
from harness.programs import wait_until
from harness.upload_queue import run_client_daemon


@pytest.mark.slow
def test_pending_finding_damages_no_repaired_card(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    other, _ = network.recover_client("other", network.copy_recovery_kit(client))
    stack.enter_context(run_client_daemon(client))
    job_id, chunks = save_card(client, write_camera_card(directory / "A", "a.mov"), "Film")
    link = other.run_command("ls")["entries"][0]["link"]
    account = client.get_account()
    corrupt_all_copies(directory, chunks[:1])
    if not IS_CONTROL:
        network.run_command("freeze", account)
    outcome = other.try_command("verify", link, "--retry-for", "5s")
    log_message("verify:", outcome.stderr[-500:])
    require_condition(outcome.output["result"] == "damaged", "verify has found the damage")
    if not IS_CONTROL:
        network.run_command("unfreeze", account)
    wait_until(lambda: client.try_command("repair", "Film").exit_status == 0, 60, "it is repaired")
    require_condition(client.run_command("verify", "Film")["result"] == "intact", "it is intact")
    require_condition(all(run_both_checks(client, job_id)), "the repaired card is safe")

    log_message("ls:", other.run_command("ls")["entries"][0]["verdict"])
    is_safe = all(run_both_checks(client, job_id))
    verdict = client.run_command("ls")["entries"][0]["verdict"]
    assert_no_bug(not is_safe, f"safe_to_erase={is_safe}; ls shows {verdict}")
