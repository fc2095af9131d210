"""The ledger repairs the last control entry of its database from the three intact replicas.

One bit of that entry flips while the ledger is stopped. In the control, no bit flips.
"""

import contextlib
import sqlite3

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition

ENTRY_QUERY = "SELECT content FROM log_entries WHERE kind = 0 ORDER BY log_index DESC LIMIT 1"


def flip_entry_bit(database_path):
    with contextlib.closing(sqlite3.connect(database_path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        content = connection.execute(ENTRY_QUERY).fetchone()[0]
    data = database_path.read_bytes()
    require_condition(content in data, "the file has the entry in one piece")
    database_path.write_bytes(data.replace(content, content[:-1] + bytes([content[-1] ^ 1])))


def test_damaged_control_entry_stops_no_ledger(stack, directory):
    network = start_network(stack, directory, node_count=0)
    account = network.create_client("payer", BALANCE).get_account()
    network.stop_ledgers()
    if not IS_CONTROL:
        flip_entry_bit(network.ledger_directory / "ledger.sqlite")
    network.ledgers[0].start()

    deposit = network.try_command(
        "deposit", account, 5, "--reference", "bank-1", "--timeout", "40s"
    )
    assert_no_bug(deposit.exit_status != 0, f"the deposit prints {deposit.output}")
