"""The load and the uploads' rates between the first and the last fault on nodes."""

from collections import defaultdict
from collections.abc import Iterator

from checker.goodput import WINDOW_S, list_windows
from checker.host_metrics import measure_hosts
from checker.percentiles import compute_percentiles
from checker.record import MIB, Json, Record, get_end_s
from checker.run import Run

CHUNK_MBIT = MIB * 8e-6
RAMP_UP_S = 20
"""The start of an upload is left out, since its low rate would flatter the storm's."""


def measure_storm(run: Run) -> Json:
    begin_s, end_s = run.truth.churn_begin_s, run.truth.churn_end_s
    if end_s - begin_s < WINDOW_S:
        return {}
    windows = [w for w in list_windows(run) if begin_s + WINDOW_S <= w.end_s <= end_s]
    nodes = run.truth.nodes.values()
    return {
        "begin_s": round(begin_s, 1),
        "end_s": round(end_s, 1),
        "lost_eligible_node_count": sum(
            node.conditions.values[0].is_reachable and not node.conditions.values[-1].is_eligible
            for node in nodes
        ),
        "chunks_per_s": compute_percentiles(w.goodput_mbit / CHUNK_MBIT for w in windows),
        "upload_rate_ratio": compute_percentiles(list_rate_ratios(run.record, begin_s, end_s)),
    } | measure_hosts(run, begin_s, end_s)


def list_rate_ratios(record: Record, begin_s: float, end_s: float) -> Iterator[float]:
    """Yields an upload's rate in the storm over its rate before, if it ran WINDOW_S in both."""
    saved_events = defaultdict(list)
    for event in record.get_events("saved"):
        saved_events[event["upload"]].append(event)
    puts = record.list_commands("put")
    starts_s = {put["upload"]: put["started"] for put in reversed(puts)}
    for upload, finished_s in {put["upload"]: get_end_s(put) for put in puts}.items():
        periods = ((starts_s[upload] + RAMP_UP_S, begin_s), (begin_s, min(end_s, finished_s)))
        if all(last_s - first_s >= WINDOW_S for first_s, last_s in periods):
            calm_rate, storm_rate = (_compute_rate(saved_events[upload], *p) for p in periods)
            if calm_rate:
                yield storm_rate / calm_rate


def _compute_rate(saved_events: list[Json], begin_s: float, end_s: float) -> float:
    saved_bytes = sum(int(e["bytes"]) for e in saved_events if begin_s < e["t"] <= end_s)
    return saved_bytes / (end_s - begin_s)
