"""Commands that set a run up or report on it, and that must succeed for the run to be valid."""

import time
from typing import Any

from testbed.command import ObservedCommand
from testbed.errors import RunError
from testbed.firewall import ADMINISTRATOR_GROUP_ID
from testbed.product import Command
from testbed.recorder import Recorder

RETRY_TIMEOUT_S = 120
RETRY_DELAY_S = 1
USAGE_ERROR_STATUS = 2


def run_until_success(
    recorder: Recorder, command: Command, extra_timeout_s: float = 0
) -> dict[str, Any]:
    """Returns the command's JSON output. It retries, since the ledger may not be up yet."""
    deadline = time.monotonic() + RETRY_TIMEOUT_S + extra_timeout_s

    def is_expired() -> bool:
        return time.monotonic() > deadline or recorder.aborted.is_set()

    while (observation := _create_command(command).run(is_expired))["exit_status"] != 0:
        if observation["exit_status"] == USAGE_ERROR_STATUS or is_expired():
            raise RunError(
                f"{' '.join(command)}: status {observation['exit_status']}: "
                f"{observation['stdout']} {observation['stderr_tail']}"
            )
        time.sleep(RETRY_DELAY_S)
    output: dict[str, Any] = observation["stdout"]
    return output


def observe_report(recorder: Recorder, command: Command) -> dict[str, Any]:
    """Runs a command whose failure is a finding about the product, and returns the observation."""
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    return _create_command(command).run(
        lambda: time.monotonic() > deadline or recorder.aborted.is_set()
    )


def _create_command(command: Command) -> ObservedCommand:
    return ObservedCommand(command, group_id=ADMINISTRATOR_GROUP_ID)
