"""`restore` verifies a small backup, so one flipped bit in it changes no balance."""

import contextlib
import sqlite3

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition

DEPOSIT_AMOUNT = 0x123456789
INTEGER_SIZE = 6  # SQLite stores DEPOSIT_AMOUNT in this many bytes.


def flip_balance_bit(path, account):
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
        query = (
            "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE name = ?"
        )
        page_offset = connection.execute(query, ["accounts"]).fetchone()[0]
    content = bytearray(path.read_bytes())
    row_start = account.encode() + DEPOSIT_AMOUNT.to_bytes(INTEGER_SIZE, "big")
    content[content.index(row_start, page_offset) + len(account) + 1] ^= 0x10
    path.write_bytes(content)


def test_restore_refuses_unbalanced_backup(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", DEPOSIT_AMOUNT)
    backup = network.create_backup()
    if not IS_CONTROL:
        flip_balance_bit(backup / "ledger.sqlite", client.get_account())

    network.stop_ledgers()
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    outcome = network.try_command("restore", backup)
    if outcome.exit_status != 0:
        require_condition(not IS_CONTROL, "an intact backup is restored")
        return
    network.start_ledgers()
    balance = client.try_command("wallet", "balance").output.get("balance", DEPOSIT_AMOUNT)
    status = network.run_command("status")
    assert_no_bug(
        balance != DEPOSIT_AMOUNT,
        f"restore succeeds with the warnings {outcome.stderr!r}; log_state is "
        f"{status['log_state']} "
        f"and is_restore_pending {status['is_restore_pending']}; the balance is {balance}, "
        f"expected {DEPOSIT_AMOUNT}",
    )
