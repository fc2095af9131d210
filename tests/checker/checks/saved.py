"""P1: a saved chunk has receipts from a majority of its group, whose copies are real and stay."""

from collections import defaultdict
from collections.abc import Iterator
from functools import partial

from checker.check_result import CheckResult
from checker.chunks import Chunk, Evidence
from checker.copies import (
    count_other_holders,
    has_lost_chunk,
    is_copy_removed,
    is_short_of_space,
)
from checker.grace import (
    ALL_GRACES,
    CATCH_UP,
    DETECTION,
    PROPAGATION,
    REVOCATION,
    Graces,
)
from checker.ground_truth import Node
from checker.groups import CommonView
from checker.record import Json, describe_command, get_error_code
from checker.run import Run


def check_receipts(run: Run, check_result: CheckResult) -> None:
    """Each saved chunk has a valid proof, and a majority of valid receipts at its price."""
    outputs = [put["stdout"] for put in run.record.list_commands("put") if put["exit_status"] == 0]
    chunk_counts = {output["link"]: output["chunk_count"] for output in outputs}
    for command in run.record.list_commands("receipts"):
        expected_count = chunk_counts[command["link"]]
        check_result.require(
            command.get("chunk_count") == expected_count,
            f"{describe_command(command)}: {command.get('chunk_count')} of {expected_count} chunks",
        )
    for chunk, evidence in _list_evidence(run):
        check_result.require(
            not evidence.errors and len(evidence.signer_ids) >= run.parameters.majority,
            f"{chunk} has {len(evidence.signer_ids)} valid receipts; errors: {evidence.errors}",
        )


def check_receipt_groups(run: Run, check_result: CheckResult) -> None:
    """A majority of each chunk's receipts is from reachable members of its true close group."""
    for chunk, evidence in _list_evidence(run):
        has_majority = partial(_has_member_majority, run, chunk, evidence)
        view = CommonView(run, chunk.address, chunk.earliest_s, evidence.saved_s)
        if evidence.proof and (view.has_whole_group() or not has_majority(ALL_GRACES)):
            objections = [_find_objection(view, node_id) for node_id in evidence.signer_ids]
            check_result.require_with_grace(
                (CATCH_UP, PROPAGATION, DETECTION, REVOCATION),
                has_majority,
                f"{chunk}: {sorted(filter(None, objections)) or 'signers share a failure domain'}",
            )


def check_power_loss(run: Run, check_result: CheckResult) -> None:
    """A node that lost power still has every chunk for which it had signed a receipt."""
    starts: dict[str, list[Json]] = defaultdict(list)
    for event in run.record.get_events("node_started"):
        starts[event["target"]].append(event)
    for chunk, evidence, node in _list_honest_receipts(run):
        for action in node.list_actions("drop_unsynced_writes", "list_stored_chunks"):
            restarts = [a["started"] for a in node.list_actions("start") if a["t"] > action["t"]]
            if evidence.saved_s > min(restarts, default=evidence.saved_s):
                continue
            if is_copy_removed(run, node, chunk.address, chunk.earliest_s, action["t"]):
                continue
            # The disk as the outage left it, and the node's first listing after its restart.
            result = action["result"]
            stores = [result.get("chunks", run.stores.get(result.get("snapshot")))]
            stores += [e["chunks"] for e in starts[node.name] if e["t"] > action["t"]][:1]
            if stores := [store for store in stores if store is not None]:
                check_result.require(
                    all(chunk.address in store for store in stores),
                    f"{node.name} signed for {chunk} and lost it at {action['t']:.0f} s",
                )


def check_receipts_are_stored(run: Run, check_result: CheckResult) -> None:
    """Each honest signer's final disk has the intact chunk and its proof."""
    for chunk, _, node in _list_honest_receipts(run):
        if f"data/{node.name}" in run.stores:
            check_result.require(
                not has_lost_chunk(run, node, chunk.address, chunk.earliest_s),
                f"{node.name} signed for {chunk} and lacks it",
            )


def check_deletions(run: Run, check_result: CheckResult) -> None:
    """A node drops an intact copy only for lack of space, and if a whole group has the chunk."""
    for node in run.truth.nodes.values():
        for address in run.observations.nodes[node.name].chunks if node.is_honest else ():
            removal_times_s = run.observations.nodes[node.name].list_removal_times(address)
            times_s = [t for t in removal_times_s if not node.is_copy_destroyed(address, 0, t)]
            check_result.require_with_grace(
                (DETECTION,),
                partial(_are_deletions_allowed, run, node, address, times_s),
                f"{node.name} dropped {address} by {times_s} s",
            )


def check_verified_holders(run: Run, check_result: CheckResult) -> None:
    """Each holder that `verify` names has the intact chunk, and its counts follow from them."""
    for command in run.record.list_commands("verify"):
        if command["exit_status"] != 0 and get_error_code(command) != "under_replicated":
            continue
        chunks = command["stdout"]["chunks"]
        incomplete_count = sum(
            len({*c["group"], *c.get("standbys", [])} & set(c["holders"]))
            < run.parameters.group_size
            for c in chunks
        )
        check_result.require(
            command["stdout"]["under_replicated_count"] >= incomplete_count,
            f"{incomplete_count} chunks are under-replicated: {describe_command(command)}",
        )
        for chunk in chunks:
            for node in filter(None, map(run.truth.nodes_by_id.get, chunk["holders"])):
                check_result.require(
                    not has_lost_chunk(run, node, chunk["address"], command["started"]),
                    f"{node.name} lacks {chunk['address']}: {describe_command(command)}",
                )


def _has_member_majority(run: Run, chunk: Chunk, evidence: Evidence, graces: Graces) -> bool:
    view = CommonView(run, chunk.address, chunk.earliest_s, evidence.saved_s, graces)
    domains = {
        run.truth.nodes_by_id[node_id].get_domain(evidence.saved_s)
        for node_id in evidence.signer_ids
        if not _find_objection(view, node_id)
    }
    return len(domains) >= run.parameters.majority


def _find_objection(view: CommonView, node_id: str) -> str | None:
    """Returns why the node was no member at any time of the view's interval."""
    node = view.run.truth.nodes_by_id.get(node_id)
    if node is None:
        return f"{node_id[:12]} is no node of the run"
    signed_s = find_earliest_arrival_s(view.run, node, view.address, view.begin_s)
    if node.conditions.get_value(signed_s - REVOCATION.get_length_s(view.graces)).is_revoked:
        return f"{node.name} is revoked"
    begin_s = signed_s - DETECTION.get_length_s(view.graces)
    conditions = node.conditions.list_values(begin_s, view.end_s)
    if not any(c.is_reachable and (c.is_online or c.is_unobserved) for c in conditions):
        return f"{node.name} is unreachable"
    if (rank := view.compute_min_rank(node_id)) >= view.run.parameters.group_size:
        return f"{node.name} has at least rank {rank} from 0"
    return None


def find_earliest_arrival_s(run: Run, node: Node, address: str, paid_s: float) -> float:
    """A payment may precede the transfer by minutes, so the node's inventories bound it better."""
    observed = run.observations.nodes[node.name]
    if address not in observed.chunks:
        return paid_s
    absent_s = observed.find_previous_inventory_s(
        min(observed.chunks[address].list_times(True), default=0)
    )
    # An inventory after the copy's destruction does not show that the copy had not arrived.
    while absent_s > 0 and node.is_copy_destroyed(address, paid_s, absent_s):
        absent_s = observed.find_previous_inventory_s(absent_s)
    return max(paid_s, observed.inventory_start_times_s.get(absent_s, paid_s))


def _are_deletions_allowed(
    run: Run, node: Node, address: str, times_s: list[float], graces: Graces
) -> bool:
    return all(
        is_short_of_space(run, node, time_s, graces)
        and count_other_holders(run, node, address, time_s) >= run.parameters.group_size
        for time_s in times_s
    )


def _list_evidence(run: Run) -> Iterator[tuple[Chunk, Evidence]]:
    return ((chunk, evidence) for chunk in run.chunks.values() for evidence in chunk.evidence)


def _list_honest_receipts(run: Run) -> Iterator[tuple[Chunk, Evidence, Node]]:
    for chunk, evidence in _list_evidence(run):
        yield from ((chunk, evidence, node) for node in run.list_honest_signers(evidence))
