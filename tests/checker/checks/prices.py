"""P4: the price is the one that the majority of the group agreed."""

import math
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import chain, combinations

from checker.check_result import CheckResult
from checker.chunks import Chunk, find_payment_times
from checker.ground_truth import Node
from checker.groups import CommonView
from checker.record import Parameters
from checker.run import Run
from checker.statements import Attestation

MAX_PRICE_STEP = 5
MAX_QUOTE_AGE_S = 30
QUOTE_LIFETIME_S = 600
CAPACITY_REFRESH_S = 10


def check_agreed_prices(run: Run, check_result: CheckResult) -> None:
    """The price is the third lowest quote of signers that list each other."""
    puts = run.record.list_commands("put")
    interrupted_uploads = {put["upload"] for put in puts if put["exit_status"] != 0}
    for address, chunk in run.chunks.items():
        quote_lists = [evidence.quotes for evidence in chunk.evidence if evidence.quotes]
        if not quote_lists and chunk.upload in interrupted_uploads:
            view = CommonView(run, address, chunk.earliest_s, chunk.saved_s)
            _check_unquoted_prices(check_result, view, chunk.prices)
            continue
        for quotes in quote_lists or [[]]:
            check_result.require(
                chunk.prices <= list_agreed_prices(run.parameters, quotes),
                f"{chunk} cost {chunk.prices}; quotes: {[quote.price for quote in quotes]}",
            )
    times_s = find_payment_times(run.record, run.accounts)
    for payment in chain.from_iterable(run.payments_by_client.values()):
        if payment.address not in run.chunks and run.record.is_sampled_address(payment.address):
            time_s = times_s[payment.address]
            view = CommonView(run, payment.address, time_s, time_s)
            _check_unquoted_prices(check_result, view, {payment.price})


def check_honest_prices(run: Run, check_result: CheckResult) -> None:
    """The price is within the honest quotes, and within what honest nodes' fullness allows."""
    honest_nodes = [node for node in run.truth.nodes.values() if node.is_honest]
    fullness = max(
        run.observations.nodes[node.name].get_maximum("stored_bytes") / node.plan["capacity"]
        for node in honest_nodes
    )
    bounds = [run.parameters.price_floor, compute_price(run.parameters, fullness)]
    honest_ids = {node_id for node_id, node in run.truth.nodes_by_id.items() if node.is_honest}
    for chunk in run.chunks.values():
        quotes = (quote for evidence in chunk.evidence for quote in evidence.quotes)
        prices = [quote.price for quote in quotes if quote.node_id in honest_ids]
        for price in chunk.prices:
            check_result.require(
                all(min(p) <= price <= max(p) for p in (bounds, prices) if p),
                f"{chunk} cost {price}; honest quotes: {prices}, curve: {bounds}",
            )


def check_surplus_prices(run: Run, check_result: CheckResult) -> None:
    """Surplus copies do not raise an honest node's quote."""
    for chunk, node, quote in _list_honest_quotes(run):
        if quote.is_refusal and _had_full_disk(run, node, chunk, quote):
            check_result.require(
                quote.price == run.parameters.price_ceiling,
                f"{node.name} refused {chunk} at price {quote.price}, expected the ceiling",
            )
            continue
        max_price = run.parameters.price_floor
        if quote.price > max_price:
            end_s = math.ceil(chunk.saved_s)
            owed_bytes = _compute_max_owed_bytes(run, quote.node_id, chunk.earliest_s, end_s)
            max_price = compute_price(run.parameters, owed_bytes / node.plan["capacity"])
        check_result.require(
            quote.price <= max_price,
            f"{node.name} quoted {quote.price} for {chunk}, paid at {chunk.earliest_s:.0f} s;"
            f" expected at most {max_price}",
        )


def compute_price(parameters: Parameters, fullness: float) -> int:
    step = min(MAX_PRICE_STEP, max(0, int(10 * fullness) - 4))
    price_range = parameters.price_ceiling - parameters.price_floor
    return parameters.price_floor + price_range * step**2 // MAX_PRICE_STEP**2


def list_agreed_prices(parameters: Parameters, quotes: Sequence[Attestation]) -> set[int]:
    """Returns the price of each majority with which most quotes count."""
    distinct = {
        quote.node_id: quote
        for quote in reversed(quotes)
        if parameters.price_floor <= quote.price <= parameters.price_ceiling
        and len(quote.group) <= parameters.group_size
    }
    candidates = []
    for majority in combinations(distinct.values(), parameters.majority):
        listed_ids = frozenset.intersection(*(quote.group for quote in majority))
        if all(quote.node_id in listed_ids for quote in majority):
            candidates.append(sorted(distinct[i].price for i in listed_ids & distinct.keys()))
    most_quotes = max(map(len, candidates), default=0)
    return {prices[parameters.majority - 1] for prices in candidates if len(prices) == most_quotes}


def _list_honest_quotes(run: Run) -> Iterator[tuple[Chunk, Node, Attestation]]:
    for chunk in run.chunks.values():
        for quote in (quote for evidence in chunk.evidence for quote in evidence.quotes):
            if (node := run.truth.nodes_by_id.get(quote.node_id)) and node.is_honest:
                yield chunk, node, quote


def _had_full_disk(run: Run, node: Node, chunk: Chunk, quote: Attestation) -> bool:
    """Whether a fault filled the node's disk between the quote's beacon and the chunk's save."""
    beacon_s = quote.expiry_unix_time_s - QUOTE_LIFETIME_S - run.record.summary["start_time"]
    if beacon_s < chunk.earliest_s - QUOTE_LIFETIME_S:
        return False
    conditions = node.conditions.list_values(beacon_s - CAPACITY_REFRESH_S, chunk.saved_s)
    return any(condition.has_full_disk for condition in conditions)


@cache
def _compute_max_owed_bytes(run: Run, node_id: str, payment_s: float, end_s: float) -> int:
    observed = run.observations.nodes[run.truth.nodes_by_id[node_id].name]
    begin_s = payment_s - MAX_QUOTE_AGE_S
    surplus_bytes = sum(
        run.chunks[address].size
        for address in observed.chunks.keys() & run.chunks.keys()
        if observed.chunks[address].list_values(begin_s, math.inf) == [True]
        if CommonView(run, address, begin_s, end_s).compute_min_rank(node_id)
        >= run.parameters.copy_count
    )
    sizes = observed.status["stored_bytes"].list_values(
        begin_s, end_s + run.record.sampling["status_interval_s"]
    )
    return max(int(size or 0) for size in sizes) - surplus_bytes


def _check_unquoted_prices(check_result: CheckResult, view: CommonView, prices: set[int]) -> None:
    """An interrupted run keeps no quotes, but a majority's price is at most an honest member's."""
    run = view.run
    end_s = view.end_s + run.record.sampling["status_interval_s"]
    fullnesses = (
        (size or 0) / node.plan["capacity"]
        for node in view.list_possible_members()
        if node.is_honest
        for size in run.observations.nodes[node.name].status["stored_bytes"].list_values(0, end_s)
    )
    max_price = compute_price(run.parameters, max(fullnesses, default=0))
    check_result.require(
        all(run.parameters.price_floor <= price <= max_price for price in prices),
        f"chunk {view.address[:12]} cost {prices}; no honest member can quote over {max_price}",
    )
