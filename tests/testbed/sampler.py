"""Periodic observations of one host's processes: status, routing tables, stores and traffic."""

import http.client
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from typing import Any

from testbed.context import HostContext
from testbed.errors import RunError
from testbed.service import Node, Service
from testbed.system import read_cpu_ticks, read_device_counters, read_process_usage

REQUEST_CONCURRENCY = 8
WATCH_INTERVAL_S = 0.25
JOIN_INTERVAL_S = 1
JOINED_SHARE = 0.98
STATUS_KEYS = (
    "node_id",
    "state",
    "state_reason",
    "reachability",
    "relays",
    "relayed_payload_bytes",
    "chunk_count",
    "stored_bytes",
    "repair_backlog_bytes",
    "repair_fetched_bytes",
    "repair_served_bytes",
    "repair_stored_bytes",
    "late_upload_bytes",
    "duplicate_bytes",
    "failed_forward_count",
    "sent_bytes",
    "sent_payload_bytes",
    "received_bytes",
    "peer_count",
    "connection_count",
    "dial_count",
    "eviction_count",
)
REQUEST_ERRORS = (OSError, http.client.HTTPException, ValueError)


class Sampler:
    """Records only changes, so that thousands of nodes and samples fit in a small log."""

    def __init__(self, context: HostContext, services: Sequence[Service]) -> None:
        self._context = context
        self._recorder = context.recorder
        self._services = services
        self._nodes = [service for service in services if isinstance(service, Node)]
        self._undialable_endpoints = {
            str(endpoint)
            for node in context.plan.nodes
            if node.reachability != "dialable"
            for endpoint in (node.listen, node.advertise)
        }
        self._statuses: dict[str, dict[str, Any]] = {service.name: {} for service in services}
        self._peers: dict[str, set[tuple[str, str]]] = {node.name: set() for node in self._nodes}
        self._chunks: dict[str, set[str]] = {node.name: set() for node in self._nodes}
        # By node and address: when a corrupted copy was first seen dropped, until it is replaced.
        self._drop_times_s: dict[str, dict[str, float]] = {node.name: {} for node in self._nodes}

    def watch_processes(self) -> None:
        """Records unplanned exits, and each start's identity and store before repair alters it."""
        observed_starts = {node.name: 0 for node in self._nodes}
        while not self._recorder.stopping.wait(WATCH_INTERVAL_S):
            for service in self._services:
                service.detect_unplanned_exit()
            for node in self._nodes:
                start_count = node.start_count
                if observed_starts[node.name] != start_count and self._record_start(node):
                    observed_starts[node.name] = start_count

    def sample_status(self) -> None:
        started = round(time.time(), 3)
        with ThreadPoolExecutor(REQUEST_CONCURRENCY) as pool:
            samples = list(pool.map(_read_status, self._services))
        changes = {}
        for service, sample in zip(self._services, samples, strict=True):
            status = self._statuses[service.name]
            if change := {k: v for k, v in sample.items() if k not in status or status[k] != v}:
                changes[service.name] = change
                status.update(change)
        # After the requests, so that the record has the subject of each counted eviction.
        if evictions := {n.name: items for n in self._nodes if (items := n.read_new_evictions())}:
            self._recorder.record_event("evictions", nodes=evictions)
        self._recorder.record_event("status", started=started, changes=changes)
        traffic: dict[str, Any] = {"devices": read_device_counters(), "cpu_ticks": read_cpu_ticks()}
        if shaper := self._context.shaper:
            traffic |= shaper.read_counters()
            traffic["shaper_cpu_s"] = read_process_usage(shaper.process.pid)["cpu_s"]
            traffic["unbound_dial_count"] = self._context.firewall.count_unbound_dials()
        if clock := self._context.dilated_clock:
            traffic["dilation_lag_s"] = round(clock.lag_s, 3)
        self._recorder.record_event("traffic", **traffic)

    def sample_inventories(self) -> None:
        started = round(time.time(), 3)
        nodes = [node for node in self._nodes if node.can_answer]
        with ThreadPoolExecutor(REQUEST_CONCURRENCY) as pool:
            inventories = pool.map(self._read_inventory, nodes)
            by_name = {node.name: item for node, item in zip(nodes, inventories, strict=True)}
        self._recorder.record_event("inventory", started=started, nodes=by_name)

    def wait_for_join(self) -> None:
        """Returns once nearly all nodes have been active, or the timeline is over."""
        pending = self._nodes
        permitted_count = int((1 - JOINED_SHARE) * len(pending))
        while len(pending) > permitted_count:
            if self._recorder.stopping.wait(JOIN_INTERVAL_S):
                return
            if self._recorder.get_elapsed_s() > self._context.plan.scenario.duration_s:
                raise RunError(f"wait_for_join: up to {len(pending)} nodes have not become active")
            # Asking every node in each round would take seconds.
            nodes = iter(pending)
            inactive = (node for node in nodes if _read_status(node).get("state") != "active")
            pending = [*islice(inactive, permitted_count + 1), *nodes]

    def has_pending_repair(self, timeout_s: float) -> bool:
        """Whether a live node dropped a corrupted copy in the last `timeout_s`, and lacks it."""
        begin_s = self._recorder.get_elapsed_s() - timeout_s
        return any(
            time_s > begin_s
            for node in self._nodes
            if node.can_answer
            for time_s in self._drop_times_s[node.name].values()
        )

    def _record_start(self, node: Node) -> bool:
        try:
            node_id = node.can_answer and node.fetch_json("/status?omit=positions")["node_id"]
            if not node_id:
                return False
            addresses = node.list_chunks()
        except REQUEST_ERRORS:
            return False
        self._recorder.record_event(
            "node_started", target=node.name, node_id=node_id, chunks=sorted(addresses)
        )
        return True

    def _read_inventory(self, node: Node) -> dict[str, Any]:
        try:
            entries = node.fetch_json("/peers")["peers"]
            chunks = node.list_chunks()
        except REQUEST_ERRORS as error:
            return {"error": str(error)}
        peers = {(entry["node_id"], _get_path(entry)) for entry in entries}
        relayed = [entry for entry in entries if _get_path(entry) == "relayed"]
        inventory: dict[str, Any] = {
            "relayed_peer_count": len(relayed),
            "relayed_bucket_peer_count": sum(not entry["is_sibling"] for entry in relayed),
            "undialable_peers": sorted({e for _, e in peers} & self._undialable_endpoints),
            "chunks_added": sorted(chunks - self._chunks[node.name]),
            "chunks_removed": sorted(self._chunks[node.name] - chunks),
        }
        dropped = node.corrupted_addresses.intersection(inventory["chunks_removed"])
        drop_times_s = self._drop_times_s[node.name]
        drop_times_s |= dict.fromkeys(dropped, self._recorder.get_elapsed_s())
        for address in inventory["chunks_added"]:
            drop_times_s.pop(address, None)
        self._chunks[node.name] = chunks
        if node.plan.records_peer_table:
            inventory["peers_added"] = sorted(peers - self._peers[node.name])
            inventory["peers_removed"] = sorted(self._peers[node.name] - peers)
            self._peers[node.name] = peers
        return {"peer_count": len(peers)} | {
            key: items for key, items in inventory.items() if items
        }


def _get_path(peer: dict[str, Any]) -> str:
    """Returns the endpoint that a node would dial to reach `peer`, or "relayed"."""
    return "relayed" if peer.get("reachability") == "relayed" else str(peer["endpoint"])


def _read_status(service: Service) -> dict[str, Any]:
    sample: dict[str, Any] = {"running": service.is_running, **service.read_usage(), "error": None}
    if service.is_paused:
        sample["error"] = "paused"
    elif isinstance(service, Node) and service.is_running:
        try:
            status = service.fetch_json("/status?omit=positions")
            sample |= {key: status.get(key) for key in STATUS_KEYS}
            sample["position_count"] = status["position_count"]
        except REQUEST_ERRORS as error:
            sample["error"] = str(error)
    return sample
