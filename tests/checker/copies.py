"""Which copies of a chunk survived the faults: the premise of P1 and P3."""

from collections.abc import Iterator

from checker.chunks import Chunk
from checker.grace import ALL_GRACES, DETECTION, HANDOFF, Graces
from checker.ground_truth import Node
from checker.run import Run

MIN_RECLAIMING_FULLNESS = 0.8


def is_short_of_space(run: Run, node: Node, inventory_s: float, graces: Graces) -> bool:
    """Whether the node needed space at some time since the inventory before `inventory_s`."""
    observed = run.observations.nodes[node.name]
    begin_s = observed.find_previous_inventory_s(inventory_s) - DETECTION.get_length_s(graces)
    sizes = observed.status["stored_bytes"].list_values(begin_s, inventory_s)
    return any(c.has_full_disk for c in node.conditions.list_values(begin_s, inventory_s)) or any(
        (size or 0) >= MIN_RECLAIMING_FULLNESS * node.plan["capacity"] for size in sizes
    )


def is_copy_removed(run: Run, node: Node, address: str, begin_s: float, end_s: float) -> bool:
    """Whether the test bed destroyed this copy, or the node deleted it for lack of space."""
    observed = run.observations.nodes[node.name]
    return node.is_copy_destroyed(address, begin_s, end_s) or any(
        is_short_of_space(run, node, time_s, ALL_GRACES)
        for time_s in observed.list_removal_times(address)
        if begin_s <= time_s and observed.find_previous_inventory_s(time_s) <= end_s
    )


def has_lost_chunk(run: Run, node: Node, address: str, held_s: float) -> bool:
    """Whether an honest node's final disk lacks a chunk that it claimed to hold at `held_s`."""
    store = run.stores.get(f"data/{node.name}")
    if store is None or address in store or not node.is_honest:
        return False
    return not is_copy_removed(run, node, address, held_s, run.record.timeline_end_s)


def has_live_copy(run: Run, chunk: Chunk, time_s: float) -> bool:
    """Whether a live node has the chunk, or has signed a receipt for it and should have it."""
    return any(_list_live_signers(run, chunk, time_s, time_s)) or any(
        not node.is_copy_corrupted(chunk.address, 0, time_s)
        for node in _list_live_holders(run, chunk.address, time_s)
    )


def has_reachable_copy(run: Run, address: str, time_s: float) -> bool:
    holders = _list_live_holders(run, address, time_s)
    return any(node.conditions.get_value(time_s).is_reachable for node in holders)


def must_be_readable(run: Run, chunk: Chunk, begin_s: float, end_s: float, graces: Graces) -> bool:
    """One live signer suffices. An unreachable one has to hand the chunk off first."""
    signers = list(_list_live_signers(run, chunk, begin_s, end_s))
    if any(all(c.is_reachable for c in n.conditions.list_values(begin_s, end_s)) for n in signers):
        return True
    if not signers or HANDOFF not in graces:
        return bool(signers)
    return all(
        len(node.conditions.list_values(begin_s - HANDOFF.bound_s, end_s)) == 1
        for node in (*signers, *_list_observed_holders(run, chunk.address))
    )


def count_other_holders(run: Run, node: Node, address: str, inventory_s: float) -> int:
    """Counts the other live nodes that listed the address around that inventory of `node`."""
    begin_s = run.observations.nodes[node.name].find_previous_inventory_s(inventory_s)
    end_s = inventory_s + run.record.sampling["inventory_interval_s"]
    return sum(
        any(condition.is_alive for condition in other.conditions.list_values(begin_s, end_s))
        and any(run.observations.nodes[other.name].chunks[address].list_values(begin_s, end_s))
        for other in _list_observed_holders(run, address)
        if other is not node
    )


def _list_live_signers(run: Run, chunk: Chunk, begin_s: float, end_s: float) -> Iterator[Node]:
    for evidence in chunk.evidence:
        for node in run.list_honest_signers(evidence):
            is_removed = is_copy_removed(run, node, chunk.address, chunk.earliest_s, end_s)
            if node.is_alive_throughout(begin_s, end_s) and not is_removed:
                yield node


def _list_live_holders(run: Run, address: str, time_s: float) -> Iterator[Node]:
    return (
        node
        for node in _list_observed_holders(run, address)
        if node.is_alive_throughout(time_s, time_s)
        and run.observations.nodes[node.name].holds_chunk(address, time_s)
    )


def _list_observed_holders(run: Run, address: str) -> Iterator[Node]:
    return (run.truth.nodes[name] for name in run.observations.holder_names[address])
