"""Repair against the links' rates, from the nodes' counters, which also cover unsampled chunks."""

from checker.ground_truth import Node
from checker.record import Json
from checker.run import Run


def measure_repair_transfers(run: Run) -> Json:
    """Covers the time from the first kill, in a run whose killed nodes do not return."""
    kills = [action for node in run.truth.nodes.values() for action in node.list_actions("kill")]
    begin_s = min((kill["started"] for kill in kills), default=run.record.timeline_end_s)
    end_s = run.record.timeline_end_s

    def count_bytes(node: Node, key: str, time_s: float = end_s) -> int:
        counter = run.observations.nodes[node.name].status[key]
        return int((counter.get_value(time_s) or 0) - (counter.get_value(begin_s) or 0))

    nodes = list(run.truth.nodes.values())
    stored = {node.name: count_bytes(node, "repair_stored_bytes") for node in nodes}
    has_restart = any(a["started"] > begin_s for node in nodes for a in node.list_actions("start"))
    if has_restart or not any(stored.values()):
        return {}
    last_transfer_s = next(
        event["t"]
        for event in run.record.get_events("status")
        if all(count_bytes(n, "repair_stored_bytes", event["t"]) == stored[n.name] for n in nodes)
    )
    served_bytes = sum(count_bytes(node, "repair_served_bytes") for node in nodes)
    return {
        "last_transfer_s": round(last_transfer_s - begin_s),
        "downlink_bound_s": round(max(stored[n.name] * 8e-6 / _get_down_mbit(n) for n in nodes)),
        "traffic_ratio": round(served_bytes / sum(stored.values()), 3),
    }


def _get_down_mbit(node: Node) -> float:
    mbit = node.plan["link"]["down_mbit"]
    for action in node.list_actions("set_link", "start"):
        mbit = action["arguments"].get("down_mbit", mbit)
    return float(mbit)
