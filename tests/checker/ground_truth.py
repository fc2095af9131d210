"""Which nodes were alive and dialable, from the plan and the applied faults alone."""

import math
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Any

from checker.record import Json, Record
from checker.series import Series

STORE_ALTERING_OPERATIONS = ("wipe_disk", "restore_disk", "corrupt_replicas")


@dataclass(frozen=True)
class Condition:
    address: str
    is_dialable: bool
    is_running: bool = False
    is_paused: bool = False
    partitions: frozenset[int] = frozenset()
    has_failed_disk: bool = False
    has_slow_disk: bool = False
    has_changed_link: bool = False

    @property
    def is_eligible(self) -> bool:
        """Whether the node belongs in close groups."""
        is_faulty = self.is_paused or self.partitions or self.has_failed_disk
        return self.is_running and self.is_dialable and not is_faulty

    @property
    def is_healthy(self) -> bool:
        return self.is_eligible and not (self.has_slow_disk or self.has_changed_link)


class Node:
    def __init__(self, plan: Json) -> None:
        self.plan = plan
        self.name: str = plan["name"]
        self.is_honest = plan["behavior"] is None
        self.conditions = Series(
            Condition(plan["listen"]["address"], plan["reachability"] == "dialable")
        )
        self.node_ids: Series[str | None] = Series(None)
        self.actions: list[Json] = []

    @property
    def was_dialable(self) -> bool:
        return any(condition.is_dialable for condition in self.conditions.values)

    def change_condition(self, time_s: float, **changes: Any) -> None:
        self.conditions.append(time_s, replace(self.conditions.values[-1], **changes))

    def is_healthy_throughout(self, begin_s: float, end_s: float) -> bool:
        conditions = self.conditions.list_values(begin_s, end_s)
        return self.is_honest and all(condition.is_healthy for condition in conditions)

    def list_actions(self, *operations: str) -> list[Json]:
        return [action for action in self.actions if action["operation"] in operations]

    def is_store_altered(self, begin_s: float, end_s: float) -> bool:
        """Whether the test bed destroyed chunks, or forced deletions by filling the disk."""
        actions = self.list_actions(*STORE_ALTERING_OPERATIONS)
        actions += [a for a in self.list_actions("set_disk") if a["arguments"].get("is_full")]
        return any(begin_s <= action["t"] and action["started"] <= end_s for action in actions)


class GroundTruth:
    def __init__(self, record: Record) -> None:
        self.nodes = {plan["name"]: Node(plan) for plan in record.plan["nodes"]}
        self.nodes_by_id: dict[str, Node] = {}
        self.churn_begin_s = math.inf
        """When the first fault on nodes began."""
        self.churn_end_s = 0.0
        """When a fault on nodes last began or ended, or a node started."""
        self.partition_counts = Series(0)
        self._host_nodes: dict[int, list[Node]] = defaultdict(list)
        for node in self.nodes.values():
            self._host_nodes[node.plan["host"]].append(node)
        kinds = ("action", "unplanned_exit", "host_resumed", "node_started")
        events = [event for kind in kinds for event in record.get_events(kind)]
        for event in sorted(events, key=lambda event: float(event["t"])):
            self._apply_event(record, event)

    def count_eligible_nodes(self, time_s: float) -> int:
        return sum(node.conditions.get_value(time_s).is_eligible for node in self.nodes.values())

    def _apply_event(self, record: Record, event: Json) -> None:
        node = self.nodes.get(event.get("target", ""))
        if event["kind"] == "host_resumed":
            self._apply_outage(record, event)
        elif event.get("target") == "network":
            self._apply_partition(event)
        elif node is None:
            return
        elif event["kind"] == "node_started":
            node.node_ids.append(event["t"], event["node_id"])
            self.nodes_by_id[event["node_id"]] = node
            return
        elif event["kind"] == "unplanned_exit":
            node.change_condition(event["t"], is_running=False)
        else:
            node.actions.append(event)
            node.change_condition(event["started"], **_get_changes(node, event))
        self.churn_end_s = event["t"]
        if event["kind"] != "action" or event["fault_index"] is not None:
            self.churn_begin_s = min(self.churn_begin_s, event["t"])

    def _apply_partition(self, action: Json) -> None:
        index = action["arguments"]["index"]
        change = 1 if action["operation"] == "add_partition" else -1
        self.partition_counts.append(action["t"], self.partition_counts.values[-1] + change)
        addresses = set(action["arguments"].get("addresses", ()))
        for node in self.nodes.values():
            condition = node.conditions.values[-1]
            added = {index} if condition.address in addresses else set()
            partitions = condition.partitions - {index} | added
            node.change_condition(action["started"], partitions=partitions)

    def _apply_outage(self, record: Record, resumption: Json) -> None:
        """The host lost power at an unknown time after its last status sample."""
        host, resumed_s = resumption["host"], resumption["t"]
        samples = [e for e in record.get_events("status") if e["host"] == host]
        last_sample_s = max((e["t"] for e in samples if e["t"] < resumed_s), default=0)
        for node in self._host_nodes[host]:
            node.change_condition(last_sample_s, is_running=False)
        self.churn_begin_s = min(self.churn_begin_s, last_sample_s)


def _get_changes(node: Node, action: Json) -> Json:
    arguments = action["arguments"]
    match action["operation"]:
        case "start":
            return {"is_running": True, "is_paused": False}
        case "kill" | "terminate":
            return {"is_running": False}
        case "pause" | "resume":
            return {"is_paused": action["operation"] == "pause"}
        case "set_reachability":
            return {"is_dialable": arguments["reachability"] == "dialable"}
        case "set_endpoint":
            return {"is_dialable": True, "address": arguments["address"]}
        case "set_link":
            return {"has_changed_link": arguments != node.plan["link"]}
        case "set_disk" | "drop_unsynced_writes":
            return {
                "has_failed_disk": bool(arguments.get("is_full") or arguments.get("fails_writes")),
                "has_slow_disk": bool(arguments.get("delay_ms") or arguments.get("stalls_syncs")),
            }
    return {}
