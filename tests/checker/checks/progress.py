"""P5: uploads end, say what they do, and keep the network productive under overload."""

from collections import defaultdict
from functools import partial

from checker.check_result import CheckResult
from checker.goodput import WINDOW_S, list_windows, measure_overload_ratio
from checker.grace import OVERLOAD, Graces
from checker.record import MIB, Json, describe_command, get_end_s, get_error_code
from checker.run import Run

MAX_SILENCE_S = 10
MAX_UNEXPLAINED_DELAY_S = 90
"""The retry budget of one stage of an upload."""
MIN_OVERLOAD_RATIO = 0.8
MAX_SENT_RATIO = 1.5
# A put also sends chunks that a fault interrupts, and lookups and quotes while it waits.
SENT_OVERHEAD_BYTES = 16 * MIB
SENT_OVERHEAD_BYTES_PER_S = 50_000
TEMPORARY_FAILURE_STATUS = 75
TEMPORARY_ERROR_CODES = (
    "network_unreachable",
    "ledger_unavailable",
    "overloaded",
    "network_full",
    "no_agreement",
    "unavailable",
)


def check_upload_endings(run: Run, check_result: CheckResult) -> None:
    """Each `put` ends within the run, as saved or with a named temporary error."""
    for put in run.record.list_commands("put"):
        if put["killed_by"] != "crash":
            is_named = get_error_code(put) in TEMPORARY_ERROR_CODES
            is_refused = is_named and put["exit_status"] == TEMPORARY_FAILURE_STATUS
            check_result.require(put["exit_status"] == 0 or is_refused, describe_command(put))


def check_upload_success(run: Run, check_result: CheckResult) -> None:
    """No fault or dishonest node fails a `put`, unless the network is overloaded at its end."""
    overload_ends_s = [window.end_s for window in list_windows(run) if window.is_overloaded]

    def is_satisfied(put: Json, graces: Graces) -> bool:
        # A window ends at a whole second.
        delay_s = 1 + OVERLOAD.get_length_s(graces)
        is_overloaded = any(t - WINDOW_S <= get_end_s(put) <= t + delay_s for t in overload_ends_s)
        return put["exit_status"] == 0 or is_overloaded

    for put in run.record.list_commands("put"):
        if put["killed_by"] != "crash":
            predicate = partial(is_satisfied, put)
            check_result.require_with_grace((OVERLOAD,), predicate, describe_command(put))


def check_silence(run: Run, check_result: CheckResult) -> None:
    """In every 10 s, a client reports new progress or the error that delays it."""
    for command in run.record.list_commands("put", "repeated_put", "get", "cat"):
        lines = command["progress"]
        first_lines = {tuple(line["state"]): line for line in reversed(lines)}
        informative_lines = [*first_lines.values(), *(line for line in lines if line["delay"])]
        times_s = (command["started"] + line["time_s"] for line in informative_lines)
        silence_s = run.record.measure_longest_gap_s(command, times_s)
        check_result.require(
            silence_s <= MAX_SILENCE_S, f"{silence_s:.1f} s of silence: {describe_command(command)}"
        )


def check_delay_reasons(run: Run, check_result: CheckResult) -> None:
    """A `put` that saves nothing for 90 s says what it is waiting for."""
    saved_times_s = defaultdict(list)
    for event in run.record.get_events("saved"):
        saved_times_s[event["upload"]].append(event["t"])
    for put in run.record.list_commands("put"):
        times_s = [put["started"] + line["time_s"] for line in put["progress"] if line["delay"]]
        delay_s = run.record.measure_longest_gap_s(put, times_s + saved_times_s[put["upload"]])
        check_result.require(
            delay_s <= MAX_UNEXPLAINED_DELAY_S,
            f"{delay_s:.0f} s without progress or a reason: {describe_command(put)}",
        )


def check_sent_bytes(run: Run, check_result: CheckResult) -> None:
    """A `put` does not loop, and a rerun does not send the chunks that are saved."""
    for put in run.record.list_commands("put"):
        if put["exit_status"] != 0:
            continue
        chunks = run.chunks_by_upload[put["upload"]]
        saved_count = sum(chunk.saved_s < put["started"] for chunk in chunks)
        unsaved_bytes = round(put["stdout"]["bytes"] * (1 - saved_count / max(1, len(chunks))))
        overhead_bytes = SENT_OVERHEAD_BYTES + SENT_OVERHEAD_BYTES_PER_S * put["elapsed_s"]
        sent_bytes = put["stdout"]["sent_bytes"]
        check_result.require(
            sent_bytes <= MAX_SENT_RATIO * unsaved_bytes + overhead_bytes,
            f"sent {sent_bytes} bytes for {unsaved_bytes} unsaved ones: {describe_command(put)}",
        )


def check_overload_goodput(run: Run, check_result: CheckResult) -> None:
    """Under overload, total goodput stays above 80% of its peak."""
    if (ratio := measure_overload_ratio(run)) is not None:
        check_result.require(
            ratio >= MIN_OVERLOAD_RATIO, f"the worst {WINDOW_S} s had {ratio:.0%} of the peak"
        )
