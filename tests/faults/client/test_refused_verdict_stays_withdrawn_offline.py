"""A card whose check the ledger has refused is not safe to erase offline either.

No daemon runs. The home loses its access, by its removal from the team or by a `key rotate` in
another home, and the card is then removed. In the control, the home keeps its access.
"""

import shutil

import pytest

from harness.cards import is_called_safe, run_both_checks
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.team_network import TEAM, TEAM_NAME, Production
from harness.upload_queue import add_job, run_client_daemon, wait_for_state


@pytest.mark.slow
@pytest.mark.parametrize("refusal", ["team_remove", "key_rotate"])
def test_refused_verdict_stays_withdrawn_offline(stack, directory, refusal):
    production = Production(stack, directory, 5)
    if refusal == "team_remove":
        client, editor, options = production.add_member("member", "writer"), production.owner, TEAM
        revocation = ("team", "remove", TEAM_NAME, client.get_account())
    else:
        client = production.network.create_client("laptop", 10**9)
        editor, options = Client(directory / "desktop"), ()
        shutil.copytree(client.home, editor.home, ignore=shutil.ignore_patterns("*.sqlite*"))
        (directory / "usb").mkdir()
        revocation = ("key", "rotate", "--kit-copy", directory / "usb")
    card = production.write_card("A001")
    with run_client_daemon(client):
        job_id = add_job(client, card, "--into", "Film", "--verify", *options)
        require_condition(
            wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified"
        )
    if not IS_CONTROL:
        editor.run_command(*revocation)
    editor.run_command("rm", "Film/A001", *options)
    assert_no_bug(any(run_both_checks(client, job_id)), "the checks online")

    production.network.stop_ledgers()
    assert_no_bug(is_called_safe(client, job_id, "--retry-for", "3s"), "the checks offline")
