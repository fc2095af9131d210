"""A client of 0.3.0 gives no SAFE TO ERASE for a card that `rm` has removed from its project.

Both earlier releases still list the project. In the control, the card stays.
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
@pytest.mark.parametrize(
    ("removing_release", "other_project"),
    [("current", "Trailer"), ("current", "Film"), ("0.4.0", "Film")],
)
def test_release_0_3_denies_verdict_of_removed_card(
    stack, directory, removing_release, other_project
):
    network = start_network(stack, directory, 5, **EARLIER_RANKING)
    client = network.create_client("client", BALANCE)

    def run_release(variable, *arguments):
        program = Path(os.environ[variable]) / "larkspur"
        return run_json_command([*map(str, (program, "--home", directory / variable, *arguments))])

    variables = ("RELEASE_0_3_BIN", "RELEASE_0_4_BIN")
    kit = network.copy_recovery_kit(client)
    for variable in variables:
        run_release(variable, "init", "--recovery-key", kit).require_success()
    card, other_card = (write_clips(directory / name, "clip.mov") for name in ("A001", "A002"))
    link = client.run_command("put", card, "--into", "Film")["link"]
    # With "Film", the removal replaces a later link than `link`.
    client.run_command("put", other_card, "--into", other_project)
    if not IS_CONTROL and removing_release == "current":
        client.run_command("rm", "Film/A001")
    elif not IS_CONTROL:
        run_release("RELEASE_0_4_BIN", "rm", "Film/A001").require_success()
        client.run_command("ls")

    outcome = run_release("RELEASE_0_3_BIN", "verify", f"{link}/A001", "--source", card)
    assert_no_bug(
        (outcome.exit_status == 0) != IS_CONTROL, f"0.3.0's verify has {describe_outcome(outcome)}"
    )
    for variable in variables:
        entries = run_release(variable, "ls").require_success()["entries"]
        assert sorted(entry["name"] for entry in entries) == sorted({"Film", other_project})
        arguments = (f"{other_project}/A002", "--source", other_card)
        run_release(variable, "verify", *arguments).require_success()
    if not IS_CONTROL:
        run_release("RELEASE_0_4_BIN", "undo", "Film").require_success()
    client.run_command("verify", f"{link}/A001", "--source", card)
