"""The figures that depend on the network's size: a node's start, idle cost and repair traffic."""

import math
from collections.abc import Callable
from functools import partial
from statistics import fmean

from checker.ground_truth import Node
from checker.groups import compute_group
from checker.host_metrics import measure_hosts
from checker.percentiles import compute_percentiles
from checker.record import Json
from checker.run import Run

IDLE_WINDOW_S = 60
"""The idle cost is measured over this time before the first upload."""
IDLE_COUNTERS = {
    "cpu_percent": ("cpu_s", 100),
    "sent_bytes_per_s": ("sent_bytes", 1),
    "received_bytes_per_s": ("received_bytes", 1),
    "dials_per_s": ("dial_count", 1),
}
IDLE_GAUGES = {
    "rss_mib": ("rss_kib", 1 / 1024),
    "peer_count": ("peer_count", 1),
    "connection_count": ("connection_count", 1),
}


def measure_nodes(run: Run) -> Json:
    nodes = [node for node in run.truth.nodes.values() if node.is_honest]
    durations_s = [measure_start_s(run, node) for node in nodes]
    return {
        "final_state_s": compute_percentiles(filter(math.isfinite, durations_s)),
        "no_final_state_count": durations_s.count(math.inf),
        "idle": _measure_idle_cost(run, nodes),
        "eviction_count": _sum_maximums(run, nodes, "eviction_count"),
        "repair": _measure_repair_traffic(run, nodes),
        "relayed": _measure_relayed_nodes(run, nodes),
    }


def measure_start_s(run: Run, node: Node) -> float:
    """Returns the time to the first sample with all positions active, or with `unreachable`."""
    is_reachable = node.conditions.values[0].is_reachable
    key = "position_count" if is_reachable else "state"
    final_value = node.position_count if is_reachable else "unreachable"
    series = run.observations.nodes[node.name].status[key]
    if final_value not in series.values:
        return math.inf
    return float(series.times[series.values.index(final_value)] - node.plan["start_s"])


def _measure_idle_cost(run: Run, nodes: list[Node]) -> Json:
    puts = run.record.list_commands("put")
    end_s = min((put["started"] for put in puts), default=run.record.timeline_end_s)
    begin_s = end_s - IDLE_WINDOW_S
    statuses = [
        run.observations.nodes[node.name].status
        for node in nodes
        if node.is_healthy_throughout(begin_s, end_s)
    ]
    statuses = [status for status in statuses if status["dial_count"].get_value(begin_s)]
    return (
        {
            name: compute_percentiles(
                (s[key].get_value(end_s) - s[key].get_value(begin_s)) * factor / IDLE_WINDOW_S
                for s in statuses
            )
            for name, (key, factor) in IDLE_COUNTERS.items()
        }
        | {
            name: compute_percentiles(s[key].get_value(end_s) * factor for s in statuses)
            for name, (key, factor) in IDLE_GAUGES.items()
        }
        | measure_hosts(run, begin_s, end_s)
    )


def _measure_repair_traffic(run: Run, nodes: list[Node]) -> Json:
    """A missing replica is one that a holder lacked and repair then stored, for any cause."""
    killed_nodes = [node for node in nodes if not node.conditions.values[-1].is_running]
    served_bytes, fetched_bytes, stored_bytes = (
        _sum_maximums(run, nodes, f"repair_{name}_bytes")
        for name in ("served", "fetched", "stored")
    )
    # A replica whose forward arrived after repair had fetched it was not missing.
    missing_bytes = stored_bytes - _sum_maximums(run, nodes, "late_upload_bytes")
    # A sender counts an aborted transfer, and a receiver one whose sender died before its sample.
    traffic_bytes = max(served_bytes, fetched_bytes)
    return {
        "served_bytes": served_bytes,
        "fetched_bytes": fetched_bytes,
        "missing_bytes": missing_bytes,
        "traffic_per_missing_byte": round(traffic_bytes / missing_bytes, 3)
        if missing_bytes
        else None,
        "duplicate_bytes": _sum_maximums(run, nodes, "duplicate_bytes"),
        "failed_forward_count": _sum_maximums(run, nodes, "failed_forward_count"),
        "dead_nodes_stored_bytes": _sum_maximums(run, killed_nodes, "stored_bytes"),
    }


def _measure_relayed_nodes(run: Run, nodes: list[Node]) -> Json:
    """Compares the nodes without a fault that were relayed with those that were dialable."""
    end_s = run.record.timeline_end_s
    healthy = [n for n in nodes if n.is_healthy_throughout(n.conditions.times[-1] + 1, end_s)]
    unchanged = [node for node in healthy if len(node.conditions.values) == 2]
    relayed = [node for node in unchanged if not node.was_dialable]
    dialable = [node for node in unchanged if node.was_dialable]
    if not relayed or not dialable:
        return {}
    detections_s = (
        min(times_s) - node.plan["start_s"]
        for node in relayed
        if (
            times_s := run.observations.nodes[node.name]
            .status["reachability"]
            .list_times("relayed")
        )
    )
    carried_bytes = _sum_maximums(run, nodes, "relayed_payload_bytes")
    # A relayed payload counts once. What clients send is omitted, so the share is an upper bound.
    payload_bytes = _sum_maximums(run, nodes, "sent_payload_bytes") - carried_bytes
    stored_bytes = _sum_maximums(run, nodes, "stored_bytes")
    return {
        "relayed_s": compute_percentiles(detections_s),
        "active_s": compute_percentiles(
            filter(math.isfinite, (measure_start_s(run, node) for node in relayed))
        ),
        "stored_bytes_ratio": _compare_means(
            relayed, dialable, lambda node: _sum_maximums(run, [node], "stored_bytes")
        ),
        "member_copy_ratio": _compare_means(relayed, dialable, partial(_count_member_copies, run)),
        "relayed_per_stored_byte": round(carried_bytes / (stored_bytes or 1), 4),
        "relayed_per_payload_byte": round(carried_bytes / (payload_bytes or 1), 4),
    }


def _compare_means(
    nodes: list[Node], others: list[Node], measure: Callable[[Node], float]
) -> dict[str, float]:
    """Returns the ratio of the means by class, because classes differ in age and weight."""
    ratios = {}
    for name in sorted({node.plan["class_name"] for node in nodes}):
        values = [[measure(n) for n in g if n.plan["class_name"] == name] for g in (nodes, others)]
        if any(values[1]):
            ratios[name] = round(fmean(values[0]) / fmean(values[1]), 3)
    return ratios


def _count_member_copies(run: Run, node: Node) -> int:
    """Counts the final copies in whose true group the node is, which excludes surplus ones."""
    end_s = run.record.timeline_end_s
    return sum(
        listings.values[-1] and node in compute_group(run, address, end_s)
        for address, listings in run.observations.nodes[node.name].chunks.items()
    )


def _sum_maximums(run: Run, nodes: list[Node], key: str) -> float:
    return sum(run.observations.nodes[node.name].get_maximum(key) for node in nodes)
