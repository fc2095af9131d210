"""The highest rate of saved chunks, and what a chunk costs the nodes at that rate."""

from collections import Counter

from checker.host_metrics import get_traffic_samples
from checker.record import MIB, Json
from checker.run import Run

SUSTAINED_WINDOW_S = 120
CPU_WINDOW_S = 60
TICKS_PER_S = 100


def measure_ingest(run: Run) -> Json:
    saved_bytes: Counter[int] = Counter()
    for event in run.record.get_events("saved"):
        saved_bytes[int(event["t"])] += event["bytes"]

    def count_chunks(begin_s: int, duration_s: int) -> float:
        return sum(saved_bytes[second] for second in range(begin_s, begin_s + duration_s)) / MIB

    if not saved_bytes.total():
        return {}
    interval_s = max(1, int(run.record.sampling["status_interval_s"]))
    window_s = max(1, CPU_WINDOW_S // interval_s) * interval_s
    seconds = range(max(saved_bytes) + 1)
    chunk_count, peak_s = max((count_chunks(t, window_s), t) for t in seconds[::interval_s])
    first_put_s = min((put["started"] for put in run.record.list_commands("put")), default=0)
    idle_s = first_put_s // interval_s * interval_s - window_s
    sustained_count = max(count_chunks(t, SUSTAINED_WINDOW_S) for t in seconds)
    figures = {"chunks_per_s_for_120_s": round(sustained_count / SUSTAINED_WINDOW_S, 1)}
    for name, measure in (("node", _sum_node_cpu_s), ("host", _sum_host_cpu_s)):
        # A sample is recorded shortly after it is due.
        begins_s = (time_s + interval_s / 2 for time_s in (peak_s, idle_s))
        peak_cpu_s, idle_cpu_s = (measure(run, t, t + window_s) for t in begins_s)
        figures[f"{name}_cpu_ms_per_chunk"] = round(1000 * peak_cpu_s / chunk_count)
        if idle_s > max(node.plan["start_s"] for node in run.truth.nodes.values()):
            figures[f"{name}_idle_cpu_ms_per_chunk"] = round(1000 * idle_cpu_s / chunk_count)
    return figures


def _sum_node_cpu_s(run: Run, begin_s: float, end_s: float) -> float:
    counters = (run.observations.nodes[name].status["cpu_s"] for name in run.truth.nodes)
    return float(
        sum(max(0, (c.get_value(end_s) or 0) - (c.get_value(begin_s) or 0)) for c in counters)
    )


def _sum_host_cpu_s(run: Run, begin_s: float, end_s: float) -> float:
    """Includes the kernel and all other programs of the hosts that run nodes."""
    first, last = (get_traffic_samples(run, time_s) for time_s in (begin_s, end_s))
    hosts = first.keys() & {node.plan["host"] for node in run.truth.nodes.values()}
    return sum(_get_busy_s(last[host]) - _get_busy_s(first[host]) for host in hosts)


def _get_busy_s(traffic: Json) -> float:
    return float(traffic["cpu_ticks"]["total"] - traffic["cpu_ticks"]["idle"]) / TICKS_PER_S
