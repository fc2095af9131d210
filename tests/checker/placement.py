"""The ranking of docs/reference/protocol.md, over every identity that existed in the run."""

import hashlib
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TypeVar

CANDIDATE_COUNT = 64
"""Enough to contain a group and its standbys, even if most nodes are ineligible."""
KEY_BIT_COUNT = 64

T = TypeVar("T")


def get_prefix(hexadecimal: str) -> int:
    return int(hexadecimal[: KEY_BIT_COUNT // 4], 16)


def compute_positions(node_id: str, position_count: int) -> list[int]:
    messages = (bytes.fromhex(node_id) + i.to_bytes(4, "big") for i in range(position_count))
    return [get_prefix(hashlib.sha256(message).hexdigest()) for message in messages]


def get_subnet(ipv4_address: str) -> str:
    return ipv4_address.rpartition(".")[0]


def select_distinct_domains(ranking: Iterable[T], get_domain: Callable[[T], str]) -> Iterator[T]:
    """Skips each node that shares its failure domain with a nearer one."""
    domains = set()
    for node in ranking:
        if (domain := get_domain(node)) not in domains:
            domains.add(domain)
            yield node


class Placement:
    def __init__(self, position_counts: Mapping[str, int]) -> None:
        """`position_counts` is by node id."""
        self._entries = sorted(
            (position, node_id)
            for node_id, position_count in position_counts.items()
            for position in compute_positions(node_id, position_count)
        )
        self._rankings: dict[int, list[str]] = {}

    def rank_nodes(self, key: int) -> list[str]:
        """Returns the CANDIDATE_COUNT nearest node ids, nearest first."""
        if key not in self._rankings:
            self._rankings[key] = self._compute_ranking(key)
        return self._rankings[key]

    def _compute_ranking(self, key: int) -> list[str]:
        # Every position that shares a prefix with the key is nearer than all that do not.
        for shift in range(KEY_BIT_COUNT - len(self._entries).bit_length(), KEY_BIT_COUNT + 1):
            low = key >> shift << shift
            begin, end = (bisect_left(self._entries, (k, "")) for k in (low, low + (1 << shift)))
            entries = self._entries[begin:end]
            if len({node_id for _, node_id in entries}) >= CANDIDATE_COUNT:
                break
        by_distance = sorted((position ^ key, node_id) for position, node_id in entries)
        return list(dict.fromkeys(node_id for _, node_id in by_distance))[:CANDIDATE_COUNT]
