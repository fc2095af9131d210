"""P4: each chunk is paid once."""

from collections import Counter, defaultdict

from checker.check_result import CheckResult
from checker.record import describe_command
from checker.run import Run


def check_debits(run: Run, check_result: CheckResult) -> None:
    """A client was debited the prices of its uploads' chunks or, if unfinished, of its payments."""
    for command in run.record.list_commands("wallet_balance"):
        if command["exit_status"] != 0:
            check_result.require(False, describe_command(command))
    for name, debit in _compute_debits(run).items():
        expected_debit = run.sum_over_uploads(name, "price_sum")
        if expected_debit is None and run.accounts:
            expected_debit = sum(payment.price for payment in run.payments_by_client.get(name, ()))
        if expected_debit is None:
            check_result.undecided_count += 1
        else:
            check_result.require(
                debit == expected_debit, f"{name} was debited {debit}, expected {expected_debit}"
            )


def check_payment_rows(run: Run, check_result: CheckResult) -> None:
    """Each saved chunk has exactly one payment row: its client's, at the proof's price."""
    if not run.accounts:
        return
    accounts = {event["client"]: event["account"] for event in run.record.get_events("account")}
    rows = defaultdict(list)
    for payment in run.accounts.payments:
        entry = run.accounts.journal.get(payment.journal_id)
        rows[payment.address].append((entry and entry.debit_account, payment.price))
    for address, chunk in run.chunks.items():
        payers = [payer for payer, _ in rows[address]]
        is_price_right = all(chunk.prices <= {price} for _, price in rows[address])
        check_result.require(
            payers == [accounts[chunk.client]] and is_price_right,
            f"{chunk} has the payment rows {rows[address]}",
        )


def check_stored_chunks_are_paid(run: Run, check_result: CheckResult) -> None:
    """Each chunk that an honest node ever listed has a payment row, or is a catalog record."""
    if not run.accounts:
        return
    paid_addresses = {payment.address for payment in run.accounts.payments}
    paid_addresses |= run.accounts.catalog_addresses
    for node in run.truth.nodes.values():
        for address in run.observations.nodes[node.name].chunks if node.is_honest else ():
            check_result.require(address in paid_addresses, f"{node.name} has the unpaid {address}")


def check_reported_amounts(run: Run, check_result: CheckResult) -> None:
    """The amounts of `put` and the queue add up to the debit, or to less if a run failed."""
    for name, debit in _compute_debits(run).items():
        puts = [p for p in run.record.list_commands("put", "repeated_put") if p["client"] == name]
        amount = sum((put["stdout"] or {}).get("paid_amount", 0) for put in puts)
        queues = [event for event in run.record.get_events("queue") if event["client"] == name]
        amount += sum(job["paid_amount"] for event in queues for job in event["jobs"])
        is_complete = all(put["exit_status"] == 0 for put in puts)
        check_result.require(
            amount == debit if is_complete else amount <= debit,
            f"{name} reported payments of {amount}, and was debited {debit}",
        )


def check_accounts(run: Run, check_result: CheckResult) -> None:
    """The balances follow from the journal, and each debit from its payment rows."""
    for command in run.record.list_commands("ledger_check"):
        check_result.require(command["exit_status"] == 0, describe_command(command))
    if not run.accounts:
        return
    row_sums: Counter[int] = Counter()
    for payment in run.accounts.payments:
        row_sums[payment.journal_id] += payment.price
    balances: Counter[str] = Counter()
    for entry_id, entry in run.accounts.journal.items():
        balances[entry.debit_account] -= entry.amount
        balances[entry.credit_account] += entry.amount
        if entry.kind == "payment":
            check_result.require(
                entry.amount == row_sums[entry_id],
                f"entry {entry_id} debits {entry.amount} for rows of {row_sums[entry_id]}",
            )
    for account, balance in run.accounts.balances.items():
        check_result.require(
            balance == balances[account],
            f"{account} has the balance {balance}, and {balances[account]} by the journal",
        )


def _compute_debits(run: Run) -> dict[str, int]:
    deposits = {event["client"]: event["deposit"] for event in run.record.get_events("account")}
    return {
        command["client"]: deposits[command["client"]] - command["stdout"]["balance"]
        for command in run.record.list_commands("wallet_balance")
        if command["exit_status"] == 0
    }
