"""What the nodes reported about themselves: status samples, stores and routing tables."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from operator import itemgetter
from typing import Any

from checker.record import Json, Record
from checker.series import Series

MAX_INVENTORY_AGE_IN_INTERVALS = 3
STATE_KEYS = ("state", "reachability", "position_count")
"""These are None while a node does not answer. The counters keep their last values."""


@dataclass(frozen=True, slots=True)
class Eviction:
    time_s: float
    """The time of the sample that found it in the node's log."""
    id_prefix: str
    reason: str


@dataclass
class NodeObservations:
    max_inventory_age_s: float
    status: dict[str, Series[Any]] = field(default_factory=lambda: defaultdict(_create_series))
    chunks: dict[str, Series[bool]] = field(default_factory=dict)
    """By address: whether the node's inventory listed it."""
    peers: dict[str, Series[bool]] = field(default_factory=dict)
    """By node id: whether the routing table listed it."""
    relayed_peer_ids: set[str] = field(default_factory=set)
    """The peers that the last inventory listed as reached through relays."""
    evictions: list[Eviction] = field(default_factory=list)
    inventory_times_s: list[float] = field(default_factory=list)
    inventory_start_times_s: dict[float, float] = field(default_factory=dict)
    """By the time of an inventory: when its round started. The node was read between the two."""

    def holds_chunk(self, address: str, time_s: float) -> bool:
        """A stale inventory proves nothing."""
        if address not in self.chunks or not self.chunks[address].get_value(time_s):
            return False
        inventory_s = self.inventory_times_s[bisect_right(self.inventory_times_s, time_s) - 1]
        return time_s - inventory_s <= self.max_inventory_age_s

    def list_removal_times(self, address: str) -> list[float]:
        return self.chunks[address].list_times(False) if address in self.chunks else []

    def find_previous_inventory_s(self, time_s: float) -> float:
        index = bisect_left(self.inventory_times_s, time_s)
        return self.inventory_times_s[index - 1] if index else 0

    def has_peer(self, node_id: str, time_s: float) -> bool:
        return node_id in self.peers and self.peers[node_id].get_value(time_s)

    def get_maximum(self, key: str) -> float:
        return max((value for value in self.status[key].values if value is not None), default=0)


class Observations:
    def __init__(self, record: Record) -> None:
        max_age_s = MAX_INVENTORY_AGE_IN_INTERVALS * record.sampling["inventory_interval_s"]
        self.nodes: dict[str, NodeObservations] = defaultdict(lambda: NodeObservations(max_age_s))
        self.holder_names: dict[str, set[str]] = defaultdict(set)
        """By address: the nodes that ever listed it."""
        self._status_events: dict[int, list[Json]] = defaultdict(list)
        self._apply_statuses(record)
        for event in record.get_events("evictions"):
            for name, items in event["nodes"].items():
                self.nodes[name].evictions += (Eviction(event["t"], *item) for item in items)
        for event in record.get_events("inventory"):
            for name, inventory in event["nodes"].items():
                if "error" not in inventory:
                    _apply_inventory(self.nodes[name], inventory, event["t"])
                    self.nodes[name].inventory_start_times_s[event["t"]] = event["started"]
                for address in inventory.get("chunks_added", ()):
                    self.holder_names[address].add(name)
        self.round_times_s = _list_round_times(record)
        """When each round of inventories was complete on all hosts."""

    def find_status_bounds_s(self, host: int, begin_s: float, end_s: float) -> tuple[float, float]:
        """Returns the start of the last sample before begin_s and the end of the first after end_s.

        A sample that overlaps the interval shows neither the state before it nor the one after it.
        """
        events = self._status_events[host]
        first_index = bisect_right(events, begin_s, key=itemgetter("t")) - 1
        last_index = bisect_left(events, end_s, key=itemgetter("started"))
        return (
            events[first_index]["started"] if first_index >= 0 else begin_s,
            events[last_index]["t"] if last_index < len(events) else math.inf,
        )

    def _apply_statuses(self, record: Record) -> None:
        samples: dict[str, Json] = defaultdict(dict)
        for event in record.get_events("status"):
            self._status_events[event["host"]].append(event)
            for name, changes in event["changes"].items():
                sample = samples[name]
                sample.update(changes)
                is_current = sample["running"] and sample["error"] is None
                state = {key: sample.get(key) if is_current else None for key in STATE_KEYS}
                for key, value in (changes | state).items():
                    self.nodes[name].status[key].append(event["t"], value)


def _create_series() -> Series[Any]:
    return Series(None)


def _apply_inventory(node: NodeObservations, inventory: Json, time_s: float) -> None:
    node.inventory_times_s.append(time_s)
    for suffix, is_listed in (("removed", False), ("added", True)):
        for address in inventory.get(f"chunks_{suffix}", ()):
            node.chunks.setdefault(address, Series(False)).append(time_s, is_listed)
    added = {node_id for node_id, _ in inventory.get("peers_added", ())}
    removed = {node_id for node_id, _ in inventory.get("peers_removed", ())}
    node.relayed_peer_ids -= removed
    node.relayed_peer_ids |= {
        i for i, path in inventory.get("peers_added", ()) if path == "relayed"
    }
    for node_id in added | removed:
        node.peers.setdefault(node_id, Series(False)).append(time_s, node_id in added)


def _list_round_times(record: Record) -> list[float]:
    interval_s = record.sampling["inventory_interval_s"]
    rounds = {event["t"] // interval_s: event["t"] for event in record.get_events("inventory")}
    return sorted(rounds.values())
