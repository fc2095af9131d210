"""Computes by brute force where chunks belong, and reads where they are."""

from collections import defaultdict

from harness.devnet import fetch_node_page, list_stored_addresses
from harness.programs import Json


def fetch_positions(nodes: list[Json]) -> dict[str, list[int]]:
    """Maps each node id to its active positions."""
    statuses = [fetch_node_page(node["status_url"], "/status") for node in nodes]
    return {item["node_id"]: [int(text, 16) for text in item["positions"]] for item in statuses}


def rank_nodes(positions: dict[str, list[int]], address: str) -> list[str]:
    """Returns all node ids, by the XOR distance of their nearest position to `address`."""
    target = int(address, 16)
    return sorted(positions, key=lambda node_id: min(p ^ target for p in positions[node_id]))


def fetch_holders(nodes: list[Json]) -> dict[str, set[str]]:
    """Maps each stored address to the ids of the nodes that store it."""
    holders = defaultdict(set)
    for node in nodes:
        for address in list_stored_addresses(node["status_url"]):
            holders[address].add(node["node_id"])
    return dict(holders)
