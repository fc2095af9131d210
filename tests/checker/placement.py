"""The ranking of docs/reference/protocol.md, over every identity that existed in the run."""

import hashlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import TypeVar

CANDIDATE_COUNT = 64
"""Enough to contain a group and its standbys, even if most nodes are ineligible."""
KEY_BIT_COUNT = 64
SLOTS_PER_BLOCK = 16

T = TypeVar("T")


def get_prefix(hexadecimal: str) -> int:
    return int(hexadecimal[: KEY_BIT_COUNT // 4], 16)


def _mix_bits(value: int) -> int:
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**KEY_BIT_COUNT
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**KEY_BIT_COUNT
    return value ^ value >> 31


def _derive_position(id_prefix: int, prefix: int, prefix_length: int) -> int:
    size = 1 << (KEY_BIT_COUNT - prefix_length)
    prefix -= prefix % size
    return prefix + _mix_bits(id_prefix ^ _mix_bits(prefix | prefix_length)) % size


@dataclass(frozen=True)
class Layout:
    """Where the nodes of a network have their positions."""

    section_depth: int
    slot_count: int | None
    """Absent in a network of release 0.1.0, which runs as a baseline."""

    @property
    def block_bit_count(self) -> int:
        return ((self.slot_count or SLOTS_PER_BLOCK) // SLOTS_PER_BLOCK).bit_length() - 1

    def get_section(self, key: int) -> int:
        return key >> (KEY_BIT_COUNT - self.section_depth)

    def get_block_index(self, key: int) -> int:
        shift = KEY_BIT_COUNT - self.section_depth - self.block_bit_count
        return (key >> shift) % (1 << self.block_bit_count)

    def compute_positions(self, node_id: str, band_count: int, block_index: int = 0) -> list[int]:
        """Returns the position of each band in one block of the node's section."""
        if self.slot_count is None:
            messages = (bytes.fromhex(node_id) + i.to_bytes(4, "big") for i in range(band_count))
            return [get_prefix(hashlib.sha256(message).hexdigest()) for message in messages]
        id_prefix = get_prefix(node_id)
        block_length = self.section_depth + self.block_bit_count
        block = self.get_section(id_prefix) << self.block_bit_count | block_index
        prefix = block << (KEY_BIT_COUNT - block_length)
        positions = [_derive_position(id_prefix, prefix, self.block_bit_count)]
        for length in range(self.block_bit_count + 1, block_length + 1):
            if (positions[0] ^ prefix) >> (KEY_BIT_COUNT - length):
                positions[0] = _derive_position(id_prefix, prefix, length)
        for band in range(1, band_count):
            length = block_length + band.bit_length()
            sibling = positions[band - (1 << (band.bit_length() - 1))]
            positions.append(
                _derive_position(id_prefix, sibling ^ 1 << (KEY_BIT_COUNT - length), length)
            )
        return positions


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
    def __init__(self, position_counts: Mapping[str, int], layout: Layout) -> None:
        """`position_counts` has the number of bands by node id."""
        self._layout = layout
        self._sections: dict[int, dict[str, int]] = defaultdict(dict)
        for node_id, band_count in position_counts.items():
            self._sections[layout.get_section(get_prefix(node_id))][node_id] = band_count
        self._blocks: dict[tuple[int, int], list[tuple[int, str]]] = {}
        self._rankings: dict[int, list[str]] = {}

    def rank_nodes(self, key: int) -> list[str]:
        """Returns the CANDIDATE_COUNT nearest node ids, nearest first."""
        if key not in self._rankings:
            self._rankings[key] = self._compute_ranking(key)
        return self._rankings[key]

    def _list_block(self, section: int, block_index: int) -> list[tuple[int, str]]:
        if (section, block_index) not in self._blocks:
            self._blocks[section, block_index] = sorted(
                (position, node_id)
                for node_id, band_count in self._sections[section].items()
                for position in self._layout.compute_positions(node_id, band_count, block_index)
            )
        return self._blocks[section, block_index]

    def _compute_ranking(self, key: int) -> list[str]:
        own_section = self._layout.get_section(key)
        ranking: list[str] = []
        for section in sorted(self._sections, key=lambda other: other ^ own_section):
            offset = (section ^ own_section) << (KEY_BIT_COUNT - self._layout.section_depth)
            block = self._list_block(section, self._layout.get_block_index(key))
            ranking += _rank_block(block, key ^ offset)
            if len(ranking) >= CANDIDATE_COUNT:
                break
        return ranking[:CANDIDATE_COUNT]


def _rank_block(block: list[tuple[int, str]], key: int) -> list[str]:
    """Returns at least the CANDIDATE_COUNT nearest nodes of the sorted `block`, or all of them."""
    # Every position that shares a prefix with the key is nearer than all that do not.
    span_bit_count = (block[0][0] ^ block[-1][0]).bit_length()
    for shift in range(max(span_bit_count - len(block).bit_length(), 0), KEY_BIT_COUNT + 1):
        low = key >> shift << shift
        begin, end = (bisect_left(block, (k, "")) for k in (low, low + (1 << shift)))
        entries = block[begin:end]
        if len({node_id for _, node_id in entries}) >= CANDIDATE_COUNT:
            break
    by_distance = sorted((position ^ key, node_id) for position, node_id in entries)
    return list(dict.fromkeys(node_id for _, node_id in by_distance))
