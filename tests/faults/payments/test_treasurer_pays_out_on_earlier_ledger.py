"""A treasurer with the current program can run `payout` against a ledger of release 0.4.0.

In the control, the same program uses the administrator's key.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import build_command, run_json_command


@pytest.mark.slow
def test_treasurer_pays_out_on_earlier_ledger(stack, directory):
    programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_4_BIN"])
    network = start_earning_network(stack, directory)
    _, volunteer = accrue_earnings(network)
    key_directory = directory / "treasurer"
    network.run_command("admin", "add", "maria", "--role", "treasurer", "--output", key_directory)

    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    key_directory = network.ledger_directory if IS_CONTROL else key_directory
    command = build_command("larkspur-ledger", "--dir", key_directory, "payout")
    outcomes = [run_json_command([*command, "--reference", "january"]) for _ in range(2)]

    require_condition(volunteer.get_balance() == 0, "the payout has debited the volunteer")
    assert_no_bug(
        outcomes[-1].exit_status != 0, f"the repeated payout prints {outcomes[-1].output}"
    )
