"""A client of 0.3.0 gives no SAFE TO ERASE for a card that `rm` has removed from its project.

In the control, the card stays.
"""

import os
from pathlib import Path

import pytest

from harness.administration import EARLIER_RANKING
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips
from harness.programs import run_json_command


@pytest.mark.slow
@pytest.mark.known_bug
def test_release_0_3_denies_verdict_of_removed_card(stack, directory):
    network = start_network(stack, directory, 5, **EARLIER_RANKING)
    client = network.create_client("client", BALANCE)
    card = write_clips(directory / "A001", "clip.mov")
    link = client.run_command("put", card, "--into", "Film")["link"]
    if not IS_CONTROL:
        client.run_command("rm", "Film/A001")

    command = [str(Path(os.environ["RELEASE_0_3_BIN"]) / "larkspur"), "--home", f"{directory}/old"]
    kit = network.copy_recovery_kit(client)
    run_json_command([*command, "init", "--recovery-key", str(kit)]).require_success()
    outcome = run_json_command([*command, "verify", f"{link}/A001", "--source", str(card)])
    assert_no_bug(
        (outcome.exit_status == 0) != IS_CONTROL, f"0.3.0's verify has {describe_outcome(outcome)}"
    )
