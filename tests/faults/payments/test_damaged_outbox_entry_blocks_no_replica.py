"""One flipped bit in the database's copy of the log must not keep a replica from catching up.

All three replicas have the entry intact. A repair is correct, and so is a failing `check`.
"""

import contextlib
import shutil
import sqlite3

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.log_faults import get_replica_directory, start_replicas

ENTRY_QUERY = "SELECT content FROM log_entries WHERE kind = 1 AND size < 900 ORDER BY log_index"


def flip_entry_bit(database_path):
    with contextlib.closing(sqlite3.connect(database_path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        content = connection.execute(ENTRY_QUERY).fetchall()[-2][0]
    data = bytearray(database_path.read_bytes())
    require_condition(data.count(content) >= 1, "the file has the entry in one piece")
    damaged_content = content[:-1] + bytes([content[-1] ^ 1])
    database_path.write_bytes(data.replace(content, damaged_content))


def test_damaged_outbox_entry_blocks_no_replica(stack, directory):
    network = start_network(stack, directory)
    network.create_client("payer", BALANCE)
    network.stop_ledgers()
    if not IS_CONTROL:
        flip_entry_bit(network.ledger_directory / "ledger.sqlite")
    network.start_ledgers()
    network.wait_for_replicas()

    replica = network.log_replicas.daemons[0]
    replica.kill()
    shutil.rmtree(get_replica_directory(replica))
    start_replicas([replica])
    with contextlib.suppress(TimeoutError):
        network.wait_for_replicas()

    rows = network.run_command("replica", "list")["replicas"]
    check = network.try_command("check")
    assert_no_bug(
        rows[0]["state"] != "current" and check.exit_status == 0,
        f"`check` exits with {check.exit_status}; after up to 60 s the replica is {rows[0]}",
    )
