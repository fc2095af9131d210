"""P5: uploads end, say what they do, and keep the network productive under overload."""

from itertools import pairwise

from checker.goodput import WINDOW_S, find_overload_end_s, measure_overload_ratio
from checker.record import describe_command, get_error_code
from checker.run import Run
from checker.verdict import Verdict

MAX_SILENCE_S = 10
MIN_OVERLOAD_RATIO = 0.8
TEMPORARY_FAILURE_STATUS = 75
TEMPORARY_ERROR_CODES = (
    "network_unreachable",
    "ledger_unavailable",
    "overloaded",
    "network_full",
    "no_agreement",
    "unavailable",
)


def check_upload_endings(run: Run, verdict: Verdict) -> None:
    """Each `put` ends within the run, as saved or with a named temporary error."""
    for put in run.record.list_commands("put"):
        if put["killed_by"] != "crash":
            is_named = get_error_code(put) in TEMPORARY_ERROR_CODES
            is_refused = is_named and put["exit_status"] == TEMPORARY_FAILURE_STATUS
            verdict.require(put["exit_status"] == 0 or is_refused, describe_command(put))


def check_upload_success(run: Run, verdict: Verdict) -> None:
    """Unless the network is overloaded, no fault or dishonest node fails a `put`."""
    if find_overload_end_s(run):
        return
    for put in run.record.list_commands("put"):
        if put["killed_by"] != "crash":
            verdict.require(put["exit_status"] == 0, describe_command(put))


def check_silence(run: Run, verdict: Verdict) -> None:
    """No client is silent for more than 10 s."""
    for command in run.record.list_commands("put", "get", "cat"):
        times_s = [0, *command["stderr_times_s"], command["elapsed_s"]]
        silence_s = max(end - begin for begin, end in pairwise(times_s))
        verdict.require(
            silence_s <= MAX_SILENCE_S, f"{silence_s:.1f} s of silence: {describe_command(command)}"
        )


def check_overload_goodput(run: Run, verdict: Verdict) -> None:
    """Under overload, total goodput stays above 80% of its peak."""
    if (ratio := measure_overload_ratio(run)) is not None:
        verdict.require(
            ratio >= MIN_OVERLOAD_RATIO, f"the worst {WINDOW_S} s had {ratio:.0%} of the peak"
        )
