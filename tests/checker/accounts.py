"""Reads the copy of the ledger's database, as docs/reference/accounting.md defines it."""

import contextlib
import hashlib
import sqlite3
from dataclasses import dataclass
from pathlib import Path

MAX_CATALOG_RECORD_SIZE = 2048


@dataclass(frozen=True)
class JournalEntry:
    unix_time_s: int
    kind: str
    debit_account: str
    credit_account: str
    amount: int


@dataclass(frozen=True)
class Payment:
    address: str
    price: int
    journal_id: int
    delay_s: int = 0  # After the time of its entry. Releases before 0.4.0 lack the column.


@dataclass(frozen=True)
class Accounts:
    balances: dict[str, int]
    journal: dict[int, JournalEntry]
    payments: list[Payment]
    catalog_addresses: frozenset[str] = frozenset()


def read_accounts(path: Path) -> Accounts:
    with contextlib.closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as db:
        journal = db.execute(
            "SELECT id, unix_time_s, kind, debit_account, credit_account, amount FROM journal"
        )
        payments = db.execute("SELECT * FROM payments")
        return Accounts(
            balances=dict(db.execute("SELECT account, balance FROM accounts")),
            journal={row[0]: JournalEntry(*row[1:]) for row in journal},
            payments=[Payment(address.hex(), *values) for address, *values in payments],
            catalog_addresses=_read_catalog_addresses(db),
        )


def _read_catalog_addresses(db: sqlite3.Connection) -> frozenset[str]:
    """Returns the addresses of the small catalog records, which nodes store without a payment."""
    if not db.execute("SELECT 1 FROM sqlite_master WHERE name = 'catalog_records'").fetchone():
        return frozenset()
    query = "SELECT value FROM catalog_records WHERE length(value) <= ?"
    rows = db.execute(query, (MAX_CATALOG_RECORD_SIZE,))
    return frozenset(hashlib.sha256(value).hexdigest() for (value,) in rows)
