"""The load of the machines that run nodes, from their kernels' counters."""

from collections import Counter

from checker.percentiles import compute_percentiles
from checker.record import Json
from checker.run import Run


def measure_hosts(run: Run, begin_s: float, end_s: float) -> Json:
    """Uses each host's last samples before `begin_s` and before `end_s`."""
    eligible_counts = Counter(
        node.plan["host"]
        for node in run.truth.nodes.values()
        if node.conditions.get_value(end_s).is_eligible
    )
    first_samples, last_samples = (get_traffic_samples(run, t) for t in (begin_s, end_s))
    busy_percents, rates = [], []
    for host in eligible_counts.keys() & first_samples.keys():
        first, last = first_samples[host], last_samples[host]
        if first is last:
            continue
        idle, total = (
            last["cpu_ticks"][key] - first["cpu_ticks"][key] for key in ("idle", "total")
        )
        busy_percents.append(100 * (1 - idle / total))
        sent_bytes = get_sent_bytes(last) - get_sent_bytes(first)
        rates.append(sent_bytes / (last["t"] - first["t"]) / eligible_counts[host])
    return {
        "host_busy_percent": compute_percentiles(busy_percents),
        "host_sent_bytes_per_node_s": compute_percentiles(rates),
    }


def get_traffic_samples(run: Run, time_s: float) -> dict[int, Json]:
    """Returns each host's last sample before `time_s`."""
    return {e["host"]: e for e in run.record.get_events("traffic") if e["t"] <= time_s}


def get_sent_bytes(traffic: Json) -> int:
    """Returns the count of the busiest device, since a tunnel's packets also count below it."""
    return max(int(d["sent_bytes"]) for name, d in traffic["devices"].items() if name != "lo")
