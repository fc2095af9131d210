"""What the nodes reported about themselves: status samples, stores and routing tables."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

from checker.record import Json, Record
from checker.series import Series


@dataclass
class NodeObservations:
    status: dict[str, Series[Any]] = field(default_factory=lambda: defaultdict(_create_series))
    chunks: dict[str, Series[bool]] = field(default_factory=dict)
    """By address: whether the node's inventory listed it."""
    peers: dict[str, Series[bool]] = field(default_factory=dict)
    """By node id: whether the routing table listed it."""
    inventory_times_s: list[float] = field(default_factory=list)

    def holds_chunk(self, address: str, time_s: float) -> bool:
        return address in self.chunks and self.chunks[address].get_value(time_s)

    def has_peer(self, node_id: str, time_s: float) -> bool:
        return node_id in self.peers and self.peers[node_id].get_value(time_s)

    def get_maximum(self, key: str) -> float:
        return max((value for value in self.status[key].values if value is not None), default=0)


class Observations:
    def __init__(self, record: Record) -> None:
        self.nodes: dict[str, NodeObservations] = defaultdict(NodeObservations)
        for event in record.get_events("status"):
            for name, changes in event["changes"].items():
                for key, value in changes.items():
                    self.nodes[name].status[key].append(event["t"], value)
        for event in record.get_events("inventory"):
            for name, inventory in event["nodes"].items():
                if "error" not in inventory:
                    _apply_inventory(self.nodes[name], inventory, event["t"])
        self.round_times_s = _list_round_times(record)
        """When each round of inventories was complete on all hosts."""


def _create_series() -> Series[Any]:
    return Series(None)


def _apply_inventory(node: NodeObservations, inventory: Json, time_s: float) -> None:
    node.inventory_times_s.append(time_s)
    for suffix, is_listed in (("removed", False), ("added", True)):
        for address in inventory.get(f"chunks_{suffix}", ()):
            node.chunks.setdefault(address, Series(False)).append(time_s, is_listed)
    added = {node_id for node_id, _ in inventory.get("peers_added", ())}
    removed = {node_id for node_id, _ in inventory.get("peers_removed", ())}
    for node_id in added | removed:
        node.peers.setdefault(node_id, Series(False)).append(time_s, node_id in added)


def _list_round_times(record: Record) -> list[float]:
    interval_s = record.sampling["inventory_interval_s"]
    rounds = {event["t"] // interval_s: event["t"] for event in record.get_events("inventory")}
    return sorted(rounds.values())
