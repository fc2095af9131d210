"""Saved bytes over time, from what the clients' homes committed."""

from collections import defaultdict
from dataclasses import dataclass

from checker.record import get_end_s
from checker.run import Run
from checker.transfer_metrics import get_rate_mbit

WINDOW_S = 30
OVERLOAD_FACTOR = 2


@dataclass(frozen=True)
class Window:
    end_s: int
    goodput_mbit: float
    is_overloaded: bool
    """Whether the clients had OVERLOAD_FACTOR times the capacity in uplinks throughout, and
    enough unsaved bytes to fill the capacity."""


def list_windows(run: Run) -> list[Window]:
    """Returns the WINDOW_S seconds before each second of the timeline."""
    saved_mbit: dict[int, float] = defaultdict(float)
    for event in run.record.get_events("saved"):
        saved_mbit[int(event["t"])] += event["bytes"] * 8e-6
    unsaved_mbit = sum(event["bytes"] for event in run.record.get_events("input")) * 8e-6
    offered_mbit, capacity_mbit = list_offered_mbit(run), compute_capacity_mbit(run)
    windows = []
    for begin_s in range(len(offered_mbit) - WINDOW_S):
        end_s = begin_s + WINDOW_S
        is_overloaded = (
            min(offered_mbit[begin_s:end_s]) >= OVERLOAD_FACTOR * capacity_mbit
            and unsaved_mbit >= WINDOW_S * capacity_mbit
        )
        goodput_mbit = sum(saved_mbit[second] for second in range(begin_s, end_s)) / WINDOW_S
        windows.append(Window(end_s, goodput_mbit, is_overloaded))
        unsaved_mbit -= saved_mbit[begin_s]
    return windows


def find_overload_end_s(run: Run) -> float:
    """Returns the end of the last overloaded window, or 0."""
    return max((window.end_s for window in list_windows(run) if window.is_overloaded), default=0)


def list_offered_mbit(run: Run) -> list[float]:
    """Returns, for each second, the sum of the uplinks of the clients that are in a `put`."""
    offered_mbit = [0.0] * (int(run.record.timeline_end_s) + 1)
    for put in run.record.list_commands("put"):
        for second in range(int(put["started"]), min(len(offered_mbit), int(get_end_s(put)))):
            offered_mbit[second] += get_rate_mbit(run.record.clients[put["client"]], "up")
    return offered_mbit


def compute_capacity_mbit(run: Run) -> float:
    """The reachable nodes' uplinks carry every copy but the client's own."""
    nodes = (node for node in run.truth.nodes.values() if node.conditions.values[0].is_reachable)
    uplink_mbit = sum(node.plan["link"]["up_mbit"] for node in nodes)
    return float(uplink_mbit / (run.parameters.copy_count - 1))


def measure_overload_ratio(run: Run) -> float | None:
    """Returns the lowest goodput under overload, as a share of the run's peak."""
    windows = list_windows(run)
    overloaded = [window.goodput_mbit for window in windows if window.is_overloaded]
    if not overloaded:
        return None
    return min(overloaded) / (max(window.goodput_mbit for window in windows) or 1)
