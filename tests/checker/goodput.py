"""Saved bytes over time, from what the clients' homes committed."""

from collections import Counter
from dataclasses import dataclass

from checker.record import get_end_s
from checker.run import Run

WINDOW_S = 30
OVERLOAD_FACTOR = 2


@dataclass(frozen=True)
class Window:
    end_s: int
    goodput_mbit: float
    is_overloaded: bool
    """Whether the offered load was at least OVERLOAD_FACTOR times the capacity throughout."""


def list_windows(run: Run) -> list[Window]:
    """Returns the WINDOW_S seconds before each second of the timeline."""
    saved_bytes: Counter[int] = Counter()
    for event in run.record.get_events("saved"):
        saved_bytes[int(event["t"])] += event["bytes"]
    offered_mbit = list_offered_mbit(run)
    threshold_mbit = OVERLOAD_FACTOR * compute_capacity_mbit(run)
    return [
        Window(
            end_s,
            sum(saved_bytes[s] for s in range(end_s - WINDOW_S, end_s)) * 8e-6 / WINDOW_S,
            min(offered_mbit[end_s - WINDOW_S : end_s]) >= threshold_mbit,
        )
        for end_s in range(WINDOW_S, len(offered_mbit))
    ]


def list_offered_mbit(run: Run) -> list[float]:
    """Returns, for each second, the sum of the uplinks of the clients that are in a `put`."""
    offered_mbit = [0.0] * (int(run.record.timeline_end_s) + 1)
    for put in run.record.list_commands("put"):
        for second in range(int(put["started"]), min(len(offered_mbit), int(get_end_s(put)))):
            offered_mbit[second] += run.record.clients[put["client"]]["link"]["up_mbit"]
    return offered_mbit


def compute_capacity_mbit(run: Run) -> float:
    """The dialable nodes' uplinks carry every copy but the client's own."""
    plans = [node.plan for node in run.truth.nodes.values()]
    uplink_mbit = sum(p["link"]["up_mbit"] for p in plans if p["reachability"] == "dialable")
    return float(uplink_mbit / (run.parameters.copy_count - 1))


def measure_overload_ratio(run: Run) -> float | None:
    """Returns the lowest goodput under overload, as a share of the run's peak."""
    windows = list_windows(run)
    overloaded = [window.goodput_mbit for window in windows if window.is_overloaded]
    if not overloaded:
        return None
    return min(overloaded) / (max(window.goodput_mbit for window in windows) or 1)
