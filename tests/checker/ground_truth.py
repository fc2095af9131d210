"""Which nodes were alive and reachable, from the plan and the applied faults alone."""

import hashlib
import hmac
import math
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Any

from nacl.signing import SigningKey

from checker.placement import get_subnet
from checker.record import Json, Parameters, Record, RecordError
from checker.series import Series

MIN_HUNG_DISK_DELAY_MS = 60_000
RELAY_SEARCH_S = 60
"""A node whose port closes counts as unreachable for this long, and as relayed afterwards."""
LEDGER_OPERATIONS = ("set_disk", "kill", "drop_unsynced_writes", "start")
CLIENT_OPERATIONS = ("crash", "pause", "resume")


@dataclass(frozen=True)
class Condition:
    address: str
    is_dialable: bool
    """Whether a new connection to the node's advertised endpoint succeeds."""
    has_relay_path: bool = False
    """Whether relays can deliver calls to the node while it is undialable."""
    is_running: bool = False
    is_paused: bool = False
    partitions: frozenset[int] = frozenset()
    is_revoked: bool = False
    has_full_disk: bool = False
    fails_writes: bool = False
    fails_reads: bool = False
    has_slow_disk: bool = False
    has_changed_link: bool = False
    is_unobserved: bool = False
    """Its host's log has ended. It counts as not running, although it may be."""

    @property
    def is_reachable(self) -> bool:
        """Whether a peer can reach the node by an advertised path: its endpoint or a relay."""
        return self.is_dialable or self.has_relay_path

    @property
    def is_online(self) -> bool:
        return self.is_running and not (self.is_paused or self.partitions)

    @property
    def is_alive(self) -> bool:
        """Whether the node can pass its chunks on, if only slowly or over its own connections."""
        return self.is_online and not (self.is_revoked or self.fails_reads)

    @property
    def is_eligible(self) -> bool:
        """Whether the node belongs in close groups."""
        is_faulty = self.is_revoked or self.has_full_disk or self.fails_writes
        return self.is_online and self.is_reachable and not is_faulty

    @property
    def is_healthy(self) -> bool:
        return self.is_eligible and not (self.has_slow_disk or self.has_changed_link)


class Node:
    def __init__(self, plan: Json, parameters: Parameters) -> None:
        self.plan = plan
        self.name: str = plan["name"]
        self.is_honest = plan["behavior"] is None
        self.position_count: int = plan["position_count"] or parameters.position_count
        self._has_own_domain = parameters.failure_domain == "node"
        is_dialable = plan["reachability"] == "dialable"
        self.conditions = Series(
            Condition(plan["listen"]["address"], is_dialable, parameters.allows_relayed_nodes)
        )
        self.node_ids: Series[str | None] = Series(None)
        self.actions: list[Json] = []

    @property
    def was_reachable(self) -> bool:
        return any(condition.is_reachable for condition in self.conditions.values)

    @property
    def was_dialable(self) -> bool:
        return any(condition.is_dialable for condition in self.conditions.values)

    def get_domain(self, time_s: float) -> str:
        if self._has_own_domain:
            return self.name
        return get_subnet(self.conditions.get_value(time_s).address)

    def change_condition(self, time_s: float, **changes: Any) -> None:
        self.conditions.append(time_s, replace(self.conditions.values[-1], **changes))

    def is_healthy_throughout(self, begin_s: float, end_s: float) -> bool:
        conditions = self.conditions.list_values(begin_s, end_s)
        return self.is_honest and all(condition.is_healthy for condition in conditions)

    def is_alive_throughout(self, begin_s: float, end_s: float) -> bool:
        conditions = self.conditions.list_values(begin_s, end_s)
        return self.is_honest and all(condition.is_alive for condition in conditions)

    def list_actions(self, *operations: str) -> list[Json]:
        return [action for action in self.actions if action["operation"] in operations]

    def is_copy_corrupted(self, address: str, begin_s: float, end_s: float) -> bool:
        return any(
            address in corruption["addresses"]
            for action in self._list_actions_between(begin_s, end_s, "corrupt_replicas")
            for corruption in action["result"]["corruptions"]
        )

    def is_copy_destroyed(self, address: str, begin_s: float, end_s: float) -> bool:
        """Whether the test bed corrupted this copy or replaced the whole store."""
        replacements = self._list_actions_between(begin_s, end_s, "wipe_disk", "restore_disk")
        return bool(replacements) or self.is_copy_corrupted(address, begin_s, end_s)

    def _list_actions_between(self, begin_s: float, end_s: float, *operations: str) -> list[Json]:
        actions = self.list_actions(*operations)
        return [
            action for action in actions if begin_s <= action["t"] and action["started"] <= end_s
        ]


class GroundTruth:
    def __init__(self, record: Record) -> None:
        self.nodes = {plan["name"]: Node(plan, record.parameters) for plan in record.plan["nodes"]}
        self.nodes_by_id: dict[str, Node] = {}
        self.churn_begin_s = math.inf
        """When the first fault on nodes began."""
        self.churn_end_s = 0.0
        """When a fault on nodes last began or ended, or a node started."""
        self.host_loss_times_s: dict[int, float] = {}
        """By host. They move neither bound of the churn, so they exempt no other host's nodes."""
        self.partition_counts = Series(0)
        self._host_nodes: dict[int, list[Node]] = defaultdict(list)
        for node in self.nodes.values():
            self._host_nodes[node.plan["host"]].append(node)
        kinds = ("action", "unplanned_exit", "host_resumed", "host_lost", "node_started")
        events = [event for kind in kinds for event in record.get_events(kind)]
        # On a saturated host, a status sample may be the first or only answer of a node.
        events += [
            {"kind": "node_started", "t": event["t"], "target": name, "node_id": changes["node_id"]}
            for event in record.get_events("status")
            for name, changes in event["changes"].items()
            if changes.get("node_id")
        ]
        events += [
            {"kind": "relays_found", "t": event["t"] + RELAY_SEARCH_S, "target": event["target"]}
            for event in record.get_events("action")
            if record.parameters.allows_relayed_nodes and _closes_port(event)
        ]
        for event in sorted(events, key=lambda event: float(event["t"])):
            self._apply_event(record, event)

    def count_eligible_nodes(self, time_s: float) -> int:
        return sum(node.conditions.get_value(time_s).is_eligible for node in self.nodes.values())

    def _apply_event(self, record: Record, event: Json) -> None:
        node = self.nodes.get(event.get("target", ""))
        if event["kind"] == "host_lost":
            self._apply_host_loss(record, event["host"], event["t"])
            return
        if event["kind"] == "host_resumed":
            self._apply_outage(record, event)
        elif event.get("operation") in ("add_partition", "heal_partition"):
            self._apply_partition(event)
        elif node is None:
            if event["kind"] == "action" and not _spares_nodes(record, event):
                raise _create_action_error(event)
            return
        elif event["kind"] == "node_started":
            node.node_ids.append(event["t"], event["node_id"])
            self.nodes_by_id[event["node_id"]] = node
            return
        elif event["kind"] == "relays_found":
            if not node.conditions.values[-1].is_dialable:
                node.change_condition(event["t"], has_relay_path=True)
            return
        elif event["kind"] == "unplanned_exit":
            node.change_condition(event["t"], is_running=False)
        else:
            node.actions.append(event)
            node.change_condition(event["started"], **_get_changes(node, event))
        self.churn_end_s = event["t"]
        if event["kind"] == "unplanned_exit" or event.get("fault_index") is not None:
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
            if node.conditions.values[-1].is_running:
                self.churn_begin_s = min(self.churn_begin_s, last_sample_s)
            node.change_condition(last_sample_s, is_running=False)

    def _apply_host_loss(self, record: Record, host: int, time_s: float) -> None:
        """The host's nodes may have started after `time_s`, the end of its log."""
        self.host_loss_times_s[host] = time_s
        for node in self._host_nodes[host]:
            node.change_condition(time_s, is_running=False, is_unobserved=True)
            self.nodes_by_id[compute_planned_id(record.plan, node.plan)] = node


def compute_planned_id(plan: Json, node_plan: Json) -> str:
    """Returns the id that the ledger certifies for the node's first identity."""
    key = bytes(SigningKey(bytes.fromhex(node_plan["secret_key"])).verify_key)
    salt = hmac.digest(bytes.fromhex(plan["ledger"]["secret_key"]), b"salt" + key, "sha256")
    return hashlib.sha256(key + salt).hexdigest()


def _closes_port(action: Json) -> bool:
    is_change = action["operation"] == "set_reachability"
    return bool(is_change and action["arguments"]["reachability"] != "dialable")


def _spares_nodes(record: Record, action: Json) -> bool:
    if action["target"] in record.clients:
        return action["operation"] in CLIENT_OPERATIONS
    # Each kill of `kill_holders` is an action of its own.
    operations = {"ledger": LEDGER_OPERATIONS, "holders": ("kill_holders",)}
    return action["operation"] in operations.get(action["target"], ())


def _create_action_error(action: Json) -> RecordError:
    return RecordError(f"the effect of {action['operation']!r} on {action['target']} is unknown")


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
            return {"is_dialable": not _closes_port(action), "has_relay_path": False}
        case "set_endpoint":
            return {"is_dialable": True, "address": arguments["address"]}
        case "set_link":
            return {"has_changed_link": arguments != node.plan["link"]}
        case "revoke":
            return {"is_revoked": True}
        case "set_disk" | "drop_unsynced_writes":
            is_hung = arguments.get("delay_ms", 0) >= MIN_HUNG_DISK_DELAY_MS
            return {
                "has_full_disk": bool(arguments.get("is_full")),
                "fails_writes": bool(arguments.get("fails_writes")),
                "fails_reads": bool(arguments.get("fails_reads")) or is_hung,
                "has_slow_disk": bool(arguments.get("delay_ms") or arguments.get("stalls_syncs")),
            }
        case "wipe_disk" | "back_up_disk" | "restore_disk" | "corrupt_replicas":
            return {}
        case "set_clock" | "list_stored_chunks":
            return {}
    raise _create_action_error(action)
