"""P4: each chunk is paid once, at the price that the majority of its group agreed."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import chain, combinations

from checker.chunks import find_payment_times
from checker.groups import CommonView
from checker.record import Parameters, describe_command
from checker.run import Run
from checker.statements import Attestation
from checker.verdict import Verdict

MAX_PRICE_STEP = 5


def check_debits(run: Run, verdict: Verdict) -> None:
    """A client was debited the prices of its uploads' chunks or, if unfinished, of its payments."""
    for command in run.record.list_commands("wallet_balance"):
        if command["exit_status"] != 0:
            verdict.require(False, describe_command(command))
    for name, debit in _compute_debits(run).items():
        expected_debit = run.sum_over_uploads(name, "price_sum")
        if expected_debit is None and run.books:
            expected_debit = sum(payment.price for payment in run.payments_by_client.get(name, ()))
        if expected_debit is None:
            verdict.undecided_count += 1
        else:
            verdict.require(
                debit == expected_debit, f"{name} was debited {debit}, expected {expected_debit}"
            )


def check_payment_rows(run: Run, verdict: Verdict) -> None:
    """Each saved chunk has exactly one payment row: its client's, at the proof's price."""
    if not run.books:
        return
    accounts = {event["client"]: event["account"] for event in run.record.get_events("account")}
    rows = defaultdict(list)
    for payment in run.books.payments:
        entry = run.books.journal.get(payment.journal_id)
        rows[payment.address].append((entry and entry.debit_account, payment.price))
    for address, chunk in run.chunks.items():
        payers = [payer for payer, _ in rows[address]]
        is_price_right = all(chunk.prices <= {price} for _, price in rows[address])
        verdict.require(
            payers == [accounts[chunk.client]] and is_price_right,
            f"{chunk} has the payment rows {rows[address]}",
        )


def check_stored_chunks_are_paid(run: Run, verdict: Verdict) -> None:
    """Each chunk that an honest node ever listed has a payment row, saved or not."""
    if not run.books:
        return
    paid_addresses = {payment.address for payment in run.books.payments}
    for node in run.truth.nodes.values():
        for address in run.observations.nodes[node.name].chunks if node.is_honest else ():
            verdict.require(address in paid_addresses, f"{node.name} has the unpaid {address}")


def check_reported_amounts(run: Run, verdict: Verdict) -> None:
    """The amounts that `put` reports add up to the debit, or to less if a run did not finish."""
    for name, debit in _compute_debits(run).items():
        puts = [p for p in run.record.list_commands("put", "repeated_put") if p["client"] == name]
        amount = sum((put["stdout"] or {}).get("paid_amount", 0) for put in puts)
        is_complete = all(put["exit_status"] == 0 for put in puts)
        verdict.require(
            amount == debit if is_complete else amount <= debit,
            f"{name} reported payments of {amount}, and was debited {debit}",
        )


def check_books(run: Run, verdict: Verdict) -> None:
    """The balances follow from the journal, and each debit from its payment rows."""
    for command in run.record.list_commands("ledger_check"):
        verdict.require(command["exit_status"] == 0, describe_command(command))
    if not run.books:
        return
    row_sums: Counter[int] = Counter()
    for payment in run.books.payments:
        row_sums[payment.journal_id] += payment.price
    balances: Counter[str] = Counter()
    for entry_id, entry in run.books.journal.items():
        balances[entry.debit_account] -= entry.amount
        balances[entry.credit_account] += entry.amount
        if entry.kind == "payment":
            verdict.require(
                entry.amount == row_sums[entry_id],
                f"entry {entry_id} debits {entry.amount} for rows of {row_sums[entry_id]}",
            )
    for account, balance in run.books.balances.items():
        verdict.require(
            balance == balances[account],
            f"{account} has the balance {balance}, and {balances[account]} by the journal",
        )


def check_agreed_prices(run: Run, verdict: Verdict) -> None:
    """The price is the third lowest quote of signers that list each other."""
    puts = run.record.list_commands("put")
    interrupted_uploads = {put["upload"] for put in puts if put["exit_status"] != 0}
    for address, chunk in run.chunks.items():
        quote_lists = [evidence.quotes for evidence in chunk.evidence if evidence.quotes]
        if not quote_lists and chunk.upload in interrupted_uploads:
            view = CommonView(run, address, chunk.earliest_s, chunk.saved_s)
            _check_unquoted_prices(verdict, view, chunk.prices)
            continue
        for quotes in quote_lists or [[]]:
            verdict.require(
                chunk.prices <= list_agreed_prices(run.parameters, quotes),
                f"{chunk} cost {chunk.prices}; quotes: {[quote.price for quote in quotes]}",
            )
    times_s = find_payment_times(run.record, run.books)
    for payment in chain.from_iterable(run.payments_by_client.values()):
        if payment.address not in run.chunks and run.record.is_sampled_address(payment.address):
            time_s = times_s[payment.address]
            view = CommonView(run, payment.address, time_s, time_s)
            _check_unquoted_prices(verdict, view, {payment.price})


def check_honest_prices(run: Run, verdict: Verdict) -> None:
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
            verdict.require(
                all(min(p) <= price <= max(p) for p in (bounds, prices) if p),
                f"{chunk} cost {price}; honest quotes: {prices}, curve: {bounds}",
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


def _check_unquoted_prices(verdict: Verdict, view: CommonView, prices: set[int]) -> None:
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
    verdict.require(
        all(run.parameters.price_floor <= price <= max_price for price in prices),
        f"chunk {view.address[:12]} cost {prices}; no honest member can quote over {max_price}",
    )


def _compute_debits(run: Run) -> dict[str, int]:
    deposits = {event["client"]: event["deposit"] for event in run.record.get_events("account")}
    return {
        command["client"]: deposits[command["client"]] - command["stdout"]["balance"]
        for command in run.record.list_commands("wallet_balance")
        if command["exit_status"] == 0
    }
