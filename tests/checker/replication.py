"""Compares the nodes' inventories with the true groups, at each round of inventories."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from itertools import pairwise

from checker.chunks import Chunk
from checker.copies import has_live_copy
from checker.ground_truth import Node
from checker.groups import compute_group
from checker.run import Run


@dataclass(frozen=True)
class Round:
    time_s: float
    missing_members: dict[str, list[str]]
    """By address: the honest members of the true group that lack the saved chunk."""


@dataclass(frozen=True)
class Copy:
    """A replica that appeared between two inventories of a node."""

    chunk: Chunk
    node: Node
    begin_s: float
    end_s: float


@cache
def list_rounds(run: Run) -> list[Round]:
    rounds = []
    for time_s in run.observations.round_times_s:
        missing_members = {
            address: names
            for address, chunk in run.chunks.items()
            if chunk.saved_s < time_s
            if (names := _list_missing_members(run, address, time_s))
            if has_live_copy(run, chunk, time_s)
        }
        rounds.append(Round(time_s, missing_members))
    return rounds


@cache
def find_lost_addresses(run: Run) -> set[str]:
    """Returns the chunks that the faults left with no live copy, for which nothing is promised."""
    end_s = run.observations.round_times_s[-1]
    return {a for a, chunk in run.chunks.items() if not has_live_copy(run, chunk, end_s)}


def find_corruption_detections(run: Run) -> dict[str, float]:
    """By address: when a node last dropped a copy that the test bed had corrupted."""
    detections = [
        (removal_s, address)
        for node in run.truth.nodes.values()
        if node.list_actions("corrupt_replicas")
        for address, is_listed in run.observations.nodes[node.name].chunks.items()
        for removal_s in is_listed.list_times(False)
        if node.is_copy_corrupted(address, 0, removal_s)
    ]
    return {address: removal_s for removal_s, address in sorted(detections)}


def measure_repair_s(run: Run) -> float | None:
    """Returns an upper bound on the repair of the chunks that were saved before churn stopped."""
    churn_end_s = run.truth.churn_end_s
    detections_s = find_corruption_detections(run)
    repaired_s = None
    for sample in reversed(list_rounds(run)):
        is_repaired = all(
            max(run.chunks[address].saved_s, detections_s.get(address, 0)) > churn_end_s
            for address in sample.missing_members
        )
        if sample.time_s < churn_end_s or not is_repaired:
            break
        repaired_s = sample.time_s - churn_end_s
    return repaired_s


def list_copies(run: Run) -> Iterator[Copy]:
    for node in run.truth.nodes.values():
        observed = run.observations.nodes[node.name]
        previous_times = {end: begin for begin, end in pairwise([0.0, *observed.inventory_times_s])}
        for address in observed.chunks.keys() & run.chunks.keys():
            for end_s in observed.chunks[address].list_times(True):
                yield Copy(run.chunks[address], node, previous_times[end_s], end_s)


def _list_missing_members(run: Run, address: str, time_s: float) -> list[str]:
    return [
        node.name
        for node in compute_group(run, address, time_s)
        if node.is_honest and not run.observations.nodes[node.name].holds_chunk(address, time_s)
    ]
