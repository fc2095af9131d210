"""P1: a saved chunk has receipts from a majority of its group, and stays retrievable."""

from collections import defaultdict
from collections.abc import Iterator
from functools import partial

from checker.chunks import Chunk
from checker.ground_truth import Node
from checker.record import Json, describe_command, get_end_s, get_error_code
from checker.run import Run
from checker.verdict import Verdict


def check_receipts(run: Run, verdict: Verdict) -> None:
    """Each saved chunk has a valid proof, and a majority of valid receipts at its price."""
    puts = {put["upload"]: put for put in run.record.list_commands("put")}
    for command in run.record.list_commands("receipts"):
        expected_count = puts[command["upload"]]["stdout"]["chunk_count"]
        verdict.require(
            command.get("chunk_count") == expected_count,
            f"{describe_command(command)}: {command.get('chunk_count')} of {expected_count} chunks",
        )
    for chunk in run.chunks.values():
        if chunk.has_evidence:
            signers = _list_signers(chunk)
            verdict.require(
                not chunk.errors and len(signers) >= run.parameters.majority,
                f"{chunk} has {len(signers)} valid receipts; errors: {chunk.errors}",
            )


def check_receipt_groups(run: Run, verdict: Verdict) -> None:
    """A majority of each chunk's receipts is from its true close group."""
    for chunk in run.chunks.values():
        if not chunk.proof:
            continue
        is_established = partial(run.is_established, begin_s=chunk.earliest_s, end_s=chunk.latest_s)
        if not run.has_established_group(chunk.address, is_established):
            continue
        ranks = {
            run.truth.nodes_by_id[node_id].name: run.count_nearer_nodes(
                chunk.address, node_id, is_established
            )
            for node_id in _list_signers(chunk) & run.truth.nodes_by_id.keys()
        }
        verdict.require(
            sum(rank < run.parameters.group_size for rank in ranks.values())
            >= run.parameters.majority,
            f"{chunk}: the signers' ranks from 0 are at least {ranks}",
        )


def check_power_loss(run: Run, verdict: Verdict) -> None:
    """A node that lost power still has every chunk for which it had signed a receipt."""
    starts: dict[str, list[Json]] = defaultdict(list)
    for event in run.record.get_events("node_started"):
        starts[event["target"]].append(event)
    for chunk, node in _list_honest_receipts(run):
        for action in node.list_actions("drop_unsynced_writes", "list_stored_chunks"):
            restarts = [a["started"] for a in node.list_actions("start") if a["t"] > action["t"]]
            if chunk.latest_s > min(restarts, default=chunk.latest_s):
                continue
            if node.is_store_altered(chunk.earliest_s, action["t"]):
                continue
            # The disk as the outage left it, and the node's first listing after its restart.
            result = action["result"]
            stores = [result.get("chunks", run.stores.get(result.get("snapshot")))]
            stores += [e["chunks"] for e in starts[node.name] if e["t"] > action["t"]][:1]
            if stores := [store for store in stores if store is not None]:
                verdict.require(
                    all(chunk.address in store for store in stores),
                    f"{node.name} signed for {chunk} and lost it at {action['t']:.0f} s",
                )


def check_receipts_are_stored(run: Run, verdict: Verdict) -> None:
    """Each honest signer's final disk has the intact chunk and its proof."""
    for chunk, node in _list_honest_receipts(run):
        store = run.stores.get(f"data/{node.name}")
        is_altered = node.is_store_altered(chunk.earliest_s, run.record.timeline_end_s)
        if store is not None and not is_altered:
            verdict.require(chunk.address in store, f"{node.name} signed for {chunk} and lacks it")


def check_deletions(run: Run, verdict: Verdict) -> None:
    """A node whose disk is intact and has space never drops a chunk."""
    for node in run.truth.nodes.values():
        for address, is_listed in run.observations.nodes[node.name].chunks.items():
            times_s = [t for t in is_listed.list_times(False) if not node.is_store_altered(0, t)]
            if node.is_honest:
                verdict.require(not times_s, f"{node.name} dropped {address} by {times_s} s")


def check_verified_holders(run: Run, verdict: Verdict) -> None:
    """Each holder that `verify` names has the intact chunk, and its counts follow from them."""
    for command in run.record.list_commands("verify"):
        if command["exit_status"] != 0:
            continue
        chunks = command["stdout"]["chunks"]
        incomplete_count = sum(not set(c["group"]) <= set(c["holders"]) for c in chunks)
        verdict.require(
            command["stdout"]["under_replicated_count"] >= incomplete_count,
            f"{incomplete_count} chunks are under-replicated: {describe_command(command)}",
        )
        for chunk in chunks:
            for node in (run.truth.nodes_by_id[node_id] for node_id in chunk["holders"]):
                verdict.require(
                    not run.has_lost_chunk(node, chunk["address"], command["started"]),
                    f"{node.name} lacks {chunk['address']}: {describe_command(command)}",
                )


def check_retrievability(run: Run, verdict: Verdict) -> None:
    """A read succeeds, or says `overloaded`, if each chunk has a live receipt holder."""
    verdict.undecided_count = sum(
        event["client"] not in run.record.clients and event["reason"] == "run_ended"
        for event in run.record.get_events("read_skipped")
    )
    for read in run.record.list_commands("get", "cat"):
        is_final = read["client"] not in run.record.clients
        if read["killed_by"] and not is_final:
            continue
        chunks = run.chunks_by_upload[read["upload"]]
        begin_s, end_s = read["started"], get_end_s(read)
        if read["exit_status"] == 0 or all(
            run.has_live_receipt_holder(chunk, begin_s, end_s) for chunk in chunks
        ):
            is_refused = get_error_code(read) == "overloaded" and not is_final
            verdict.require(read["exit_status"] == 0 or is_refused, describe_command(read))


def _list_signers(chunk: Chunk) -> set[str]:
    return {r.node_id for r in chunk.receipts if chunk.proof and r.price == chunk.proof.price}


def _list_honest_receipts(run: Run) -> Iterator[tuple[Chunk, Node]]:
    for chunk in run.chunks.values():
        for receipt in chunk.receipts:
            if (node := run.truth.nodes_by_id.get(receipt.node_id)) and node.is_honest:
                yield chunk, node
