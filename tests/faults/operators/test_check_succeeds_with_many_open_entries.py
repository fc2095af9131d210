"""`check` succeeds on a ledger of over 2^20 payments while many entries count as open.

SQL adds two days of balanced history. The ledger's clock then steps back by three days, and a
deposit follows. In the control, the clock stays.
"""

import contextlib
import os
import sqlite3
import time

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger_clock import set_clock_offset, start_ledger_with_clock

ENTRY_COUNT = 40_000
CHUNKS_PER_ENTRY = 28
PRICE = 100
ENTRY_INTERVAL_S = 4


def add_payment_history(database, account):
    triggers = database.execute("SELECT name, sql FROM sqlite_schema WHERE type = 'trigger'")
    triggers = triggers.fetchall()
    for name, _ in triggers:
        database.execute(f"DROP TRIGGER {name}")
    (last_id,) = database.execute("SELECT last_journal_id FROM books").fetchone()
    start_time_s = int(time.time()) - ENTRY_COUNT * ENTRY_INTERVAL_S
    database.executemany(
        "INSERT INTO journal VALUES (?, ?, 'payment', ?, 'system:escrow', "
        f"{PRICE * CHUNKS_PER_ENTRY}, 'history', {CHUNKS_PER_ENTRY})",
        (
            (last_id + 1 + index, start_time_s + index * ENTRY_INTERVAL_S, account)
            for index in range(ENTRY_COUNT)
        ),
    )
    payment_count = ENTRY_COUNT * CHUNKS_PER_ENTRY
    addresses = sorted(os.urandom(32) for _ in range(payment_count))
    database.executemany(
        f"INSERT INTO payments (address, price, journal_id) VALUES (?, {PRICE}, ?)",
        ((address, last_id + 1 + index % ENTRY_COUNT) for index, address in enumerate(addresses)),
    )
    database.execute(
        "UPDATE books SET last_journal_id = ?, payment_count = ?",
        (last_id + ENTRY_COUNT, payment_count),
    )
    database.executemany(
        "UPDATE accounts SET balance = balance + ? WHERE account = ?",
        [(-PRICE * payment_count, account), (PRICE * payment_count, "system:escrow")],
    )
    for _, statement in triggers:
        database.execute(statement)
    database.commit()


def test_check_succeeds_with_many_open_entries(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_ledgers()
    account = network.create_client("client", BALANCE).get_account()
    network.stop_ledgers()
    path = network.ledger_directory / "ledger.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        add_payment_history(database, account)
    start_ledger_with_clock(network)
    network.run_command("check")

    if not IS_CONTROL:
        set_clock_offset(network, "-3d")
    network.run_command("deposit", account, 1, "--reference", "bank-1")
    set_clock_offset(network, "+0")
    outcome = network.try_command("check")
    assert_no_bug(outcome.exit_status != 0, f"check prints {outcome.output}")
