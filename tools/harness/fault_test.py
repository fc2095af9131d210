"""The verdict of a fault test, which is distinct from a failure of its set-up."""

import os
import time

from harness.programs import Outcome

# A control run leaves each test's trigger out, so it must pass even while the bug is open.
IS_CONTROL = "LARKSPUR_CONTROL" in os.environ
_START_TIME = time.monotonic()


class BrokenPromiseError(AssertionError):
    """The product broke a promise. This is the only failure that `known_bug` expects."""


def assert_no_bug(has_bug: object, observation: str) -> None:
    if has_bug:
        raise BrokenPromiseError(observation)
    log_message(observation)


def require_condition(condition: object, description: str) -> None:
    if not condition:
        raise RuntimeError(f"precondition failed: {description}")


def log_message(*words: object) -> None:
    print(f"[{time.monotonic() - _START_TIME:6.1f}]", *words, flush=True)


def describe_outcome(outcome: Outcome) -> str:
    return f"status {outcome.exit_status} {outcome.get_error_code() or ''}".strip()
