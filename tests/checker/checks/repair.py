"""P3: saved chunks return to their true groups in time, without needless transfers."""

import math
from itertools import pairwise

from checker.check_result import CheckResult
from checker.goodput import find_overload_end_s
from checker.ground_truth import Node
from checker.groups import CommonView, compute_group
from checker.record import MIB, Json, get_end_s
from checker.replication import (
    Round,
    find_corruption_detections,
    find_lost_addresses,
    list_copies,
    list_rounds,
)
from checker.run import Run
from testbed.scenario import EXPECTED_REPAIR_S

PROMISED_REPAIR_S = 600
ISOLATION_FRACTION = 0.4
"""Nodes that lose more of their co-holders wait 5 minutes for them."""
RESTART_WINDOW_S = 60
# What a restarted node may receive besides chunks: handshakes, then heartbeats and acknowledgments.
RESTART_OVERHEAD_BYTES = 4 * MIB
OVERHEAD_BYTES_PER_S = 16_000
OVERHEAD_FRACTION = 0.1


def check_promised_repair(run: Run, check_result: CheckResult) -> None:
    """Within 600 s after churn stops, each saved chunk is on its whole true group."""
    _check_repair(run, check_result, run.truth.churn_end_s, PROMISED_REPAIR_S)


def check_expected_repair(run: Run, check_result: CheckResult) -> None:
    """Within 120 s after churn and overload stop, each saved chunk is on its whole true group."""
    counts = [run.truth.count_eligible_nodes(t) for t in run.observations.round_times_s]
    if counts[-1] < (1 - ISOLATION_FRACTION) * max(counts):
        return
    begin_s = max(run.truth.churn_end_s, find_overload_end_s(run))
    limit_s = run.record.plan["scenario"].get("expected_repair_s") or EXPECTED_REPAIR_S
    _check_repair(run, check_result, begin_s, limit_s)


def check_standbys(run: Run, check_result: CheckResult) -> None:
    """A chunk whose holders had no fault is on its standbys too, 120 s after it was saved."""
    end_s, overload_end_s = run.observations.round_times_s[-1], find_overload_end_s(run)
    detections_s = find_corruption_detections(run)
    for address, chunk in run.chunks.items():
        begin_s = max(chunk.saved_s, overload_end_s, detections_s.get(address, 0))
        view = CommonView(run, address, chunk.earliest_s, run.record.timeline_end_s)
        for node in view.list_stable_holders()[run.parameters.group_size :]:
            is_held = run.observations.nodes[node.name].holds_chunk(address, end_s)
            if is_held or end_s >= begin_s + EXPECTED_REPAIR_S:
                check_result.require(is_held, f"{chunk} is not on {node.name} at {end_s:.0f} s")
            else:
                check_result.undecided_count += 1


def check_final_stores(run: Run, check_result: CheckResult) -> None:
    """Each chunk that a node lists is intact on its disk, unless the test bed corrupted it."""
    end_s = run.observations.round_times_s[-1]
    for node in run.truth.nodes.values():
        store, observed = run.stores.get(f"data/{node.name}"), run.observations.nodes[node.name]
        is_judged = node.is_healthy_throughout(end_s, end_s)
        if store is not None and is_judged:
            for address in observed.chunks:
                is_listed = observed.holds_chunk(address, end_s)
                if is_listed and not node.is_copy_corrupted(address, 0, end_s):
                    check_result.require(address in store, f"{node.name} lists and lacks {address}")


def check_copy_destinations(run: Run, check_result: CheckResult) -> None:
    """No chunk is copied to an honest node outside its group and standbys."""
    for copy in list_copies(run):
        node_id = copy.node.node_ids.get_value(copy.end_s)
        if node_id and copy.node.is_healthy_throughout(copy.chunk.earliest_s, copy.end_s):
            begin_s = max(copy.chunk.earliest_s, copy.begin_s - EXPECTED_REPAIR_S)
            view = CommonView(run, copy.chunk.address, begin_s, copy.end_s)
            rank = view.compute_min_rank(node_id)
            check_result.require(
                rank < run.parameters.copy_count,
                f"{copy.node.name}, at rank {rank} from 0, got {copy.chunk} by {copy.end_s:.0f} s",
            )


def check_restart_traffic(run: Run, check_result: CheckResult) -> None:
    """A node that restarts with an intact disk receives only the chunks that it missed."""
    for node in run.truth.nodes.values():
        for start in node.list_actions("start")[1:]:
            damages = node.list_actions("wipe_disk", "restore_disk", "corrupt_replicas")
            if node.is_honest and all(start["t"] < action["started"] for action in damages):
                _check_restart(run, check_result, node, start["started"])


def _check_repair(run: Run, check_result: CheckResult, begin_s: float, limit_s: float) -> None:
    """A later loss of a holder's host ends the period that is judged, and begins another one."""
    detections_s = find_corruption_detections(run)
    for address, chunk in run.chunks.items():
        first_s = max(begin_s, chunk.saved_s, detections_s.get(address, 0))
        bounds_s = [first_s, *_list_host_loss_times(run, address, first_s), math.inf]
        is_repaired, violation = False, ""
        for period_begin_s, period_end_s in pairwise(bounds_s):
            deadline_s = period_begin_s + limit_s
            rounds = [r for r in list_rounds(run) if period_begin_s <= r.time_s < period_end_s]
            last = next((r for r in reversed(rounds) if address in r.missing_members), None)
            is_repaired |= _has_later_round(rounds, last, deadline_s)
            if last and last.time_s >= deadline_s:
                violation = (
                    f"{chunk} is not on {last.missing_members[address]} at {last.time_s:.0f} s; "
                    f"the deadline is {deadline_s:.0f} s"
                )
        if not (violation or is_repaired):
            check_result.undecided_count += 1
        elif violation or address not in find_lost_addresses(run):
            check_result.require(not violation, violation)


def _list_host_loss_times(run: Run, address: str, begin_s: float) -> list[float]:
    """Returns when the hosts of the chunk's holders and members were lost, after `begin_s`."""
    holders = [run.truth.nodes[name] for name in run.observations.holder_names[address]]
    return sorted(
        time_s
        for host, time_s in run.truth.host_loss_times_s.items()
        if time_s > begin_s
        if any(node.plan["host"] == host for node in holders + compute_group(run, address, begin_s))
    )


def _has_later_round(rounds: list[Round], incomplete: Round | None, deadline_s: float) -> bool:
    """The copies are known to exist only from the round after the last incomplete one."""
    begin_s = incomplete.time_s if incomplete else -math.inf
    return any(begin_s < sample.time_s <= deadline_s for sample in rounds)


def _check_restart(run: Run, check_result: CheckResult, node: Node, start_s: float) -> None:
    samples = [event for event in run.record.get_events("traffic") if "links" in event]
    first = next((e for e in reversed(samples) if e["t"] <= start_s), None)
    last = next((e for e in samples if e["t"] >= start_s + RESTART_WINDOW_S), None)
    if not first or not last or _has_uploads(run, first["t"], last["t"]):
        return
    status = run.observations.nodes[node.name].status["stored_bytes"]
    kept_bytes = status.get_value(start_s) or 0
    # A deletion of surplus copies can shrink the store, which must not make the limit negative.
    missed_bytes = max(0, (status.get_value(last["t"] + RESTART_WINDOW_S) or 0) - kept_bytes)
    address = node.conditions.get_value(start_s).address
    received_bytes, sent_bytes = (
        _get_counter(last, address, key) - _get_counter(first, address, key)
        for key in ("received_bytes", "sent_bytes")
    )
    overhead_bytes = (
        RESTART_OVERHEAD_BYTES
        + OVERHEAD_BYTES_PER_S * (last["t"] - first["t"])
        + OVERHEAD_FRACTION * (missed_bytes + sent_bytes)
    )
    # A store that is smaller than the overhead could be fetched again unnoticed.
    if kept_bytes > overhead_bytes:
        check_result.require(
            received_bytes <= missed_bytes + overhead_bytes,
            f"{node.name} restarted at {start_s:.0f} s with {kept_bytes} bytes, gained "
            f"{missed_bytes} and received {received_bytes}",
        )


def _has_uploads(run: Run, begin_s: float, end_s: float) -> bool:
    puts = run.record.list_commands("put")
    return any(put["started"] < end_s and begin_s < get_end_s(put) for put in puts)


def _get_counter(traffic: Json, address: str, key: str) -> int:
    return int(traffic["links"].get(address, {}).get(key, 0))
