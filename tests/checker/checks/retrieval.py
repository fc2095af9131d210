"""P1: a saved chunk stays retrievable while one of its signers is alive."""

import re
from functools import partial
from itertools import pairwise

from checker.check_result import CheckResult
from checker.chunks import Chunk
from checker.copies import (
    has_reachable_copy,
    must_be_readable,
)
from checker.grace import (
    ALL_GRACES,
    HANDOFF,
    Graces,
)
from checker.record import Json, describe_command, get_end_s, get_error_code
from checker.run import Run


def check_retrievability(run: Run, check_result: CheckResult) -> None:
    """A read gets each chunk that has a live signer, without parity, or says `overloaded`."""
    check_result.undecided_count = sum(
        event["client"] not in run.record.clients and event["reason"] == "run_ended"
        for event in run.record.get_events("read_skipped")
    )
    for read in run.record.list_commands("get", "cat"):
        is_final = read["client"] not in run.record.clients
        for address in read["rebuilt_addresses"] & run.chunks.keys():
            check_result.require_with_grace(
                (HANDOFF,),
                partial(_may_fail_read, run, read, [run.chunks[address]]),
                f"{run.chunks[address]} had to be rebuilt: {describe_command(read)}",
            )
        if read["killed_by"] and not is_final:
            continue
        if read["exit_status"] == 0 or (get_error_code(read) == "overloaded" and not is_final):
            check_result.case_count += 1
        else:
            _check_failed_read(run, check_result, read)


def check_handoffs(run: Run, check_result: CheckResult) -> None:
    """A chunk with a live signer is on a reachable node, also if parity hides it from readers."""
    for address, chunk in run.chunks.items():
        # An inventory is read in the interval before the round's end, or longer on a busy host.
        begin_s = chunk.saved_s + run.record.sampling["inventory_interval_s"]
        rounds_s = [
            time_s
            for previous_s, time_s in pairwise(run.observations.round_times_s)
            if time_s > begin_s and previous_s > chunk.saved_s
        ]
        if not rounds_s:
            continue
        times_s = [time_s for time_s in rounds_s if not has_reachable_copy(run, address, time_s)]
        check_result.require_with_grace(
            (HANDOFF,),
            partial(_may_be_unreadable, run, chunk, times_s),
            f"no reachable node has {chunk} at {[round(time_s) for time_s in times_s]} s",
        )


def _may_be_unreadable(run: Run, chunk: Chunk, times_s: list[float], graces: Graces) -> bool:
    interval_s = run.record.sampling["inventory_interval_s"]
    return not any(must_be_readable(run, chunk, t - interval_s, t, graces) for t in times_s)


def _may_fail_read(run: Run, read: Json, chunks: list[Chunk], graces: Graces) -> bool:
    begin_s, end_s = read["started"], get_end_s(read)
    return not all(must_be_readable(run, chunk, begin_s, end_s, graces) for chunk in chunks)


def _check_failed_read(run: Run, check_result: CheckResult, read: Json) -> None:
    """Only the chunk on which the read failed can exempt it, and no other one of the upload."""
    message = f"{read.get('stdout')} {read['stderr_tail'][-1:]}"
    named_addresses = re.findall(r"\b[0-9a-f]{64}\b", message)
    chunks = run.chunks_by_upload[read["upload"]]
    suspects = [c for c in chunks if c.address in named_addresses] if named_addresses else chunks
    is_exempt = partial(_may_fail_read, run, read, suspects)
    if not named_addresses and is_exempt(ALL_GRACES):
        check_result.undecided_count += 1
    else:
        check_result.require_with_grace((HANDOFF,), is_exempt, describe_command(read))
