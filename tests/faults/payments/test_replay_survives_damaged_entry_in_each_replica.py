"""A replay that meets one damaged entry makes that replica discard its whole log.

Each of three replicas has a flipped bit in another entry, so every entry has two intact copies.
The database is lost, and a backup is restored. No confirmed deposit may be lost; a refusal is
correct. In the control only one replica has a flipped bit.
"""

import contextlib
import sqlite3
from pathlib import Path

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.store_faults import try_wait_until

DEPOSIT_COUNT = 12
AMOUNT = 1000
ENTRY_QUERY = "SELECT bytes FROM entries WHERE kind = 1 AND length(bytes) < 900 ORDER BY log_index"


def flip_entry_bit(log_path, entry_index):
    with contextlib.closing(sqlite3.connect(log_path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        content = connection.execute(ENTRY_QUERY).fetchall()[entry_index][0]
    data = log_path.read_bytes()
    require_condition(content in data, "the file has the entry in one piece")
    log_path.write_bytes(data.replace(content, content[:-1] + bytes([content[-1] ^ 1])))


def test_replay_survives_damaged_entry_in_each_replica(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client")
    account = client.get_account()
    backup = network.create_backup()
    for index in range(DEPOSIT_COUNT):
        network.run_command("deposit", account, AMOUNT, "--reference", f"bank-{index}")
    network.wait_for_replicas()

    replicas = network.log_replicas.daemons
    for index, replica in enumerate(replicas[: 1 if IS_CONTROL else 3]):
        replica.stop()
        replica_directory = Path(replica.command[replica.command.index("--dir") + 1])
        flip_entry_bit(replica_directory / "ledger_log.sqlite", -4 - 3 * index)
        replica.start()
        try_wait_until(lambda: set(network.list_replica_states()) != {"current"}, 3)
        network.wait_for_replicas()
    network.stop_ledgers()
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    network.run_command("restore", backup)
    network.ledgers[0].start()

    def get_log_state():
        return network.try_command("replica", "list").output.get("state")

    try_wait_until(lambda: get_log_state() == "writing", 60)
    balance = client.try_command("wallet", "balance", "--retry-for", "40s").output.get("balance")
    damaged_count = len(list(directory.glob("replica*/*.damaged")))
    is_restore_pending = network.try_command("status").output.get("is_restore_pending")
    assert_no_bug(
        balance not in (None, DEPOSIT_COUNT * AMOUNT),
        f"the balance is {balance}, expected {DEPOSIT_COUNT * AMOUNT}; {damaged_count} replicas "
        f"have discarded their logs; the log is {get_log_state()}; is_restore_pending is "
        f"{is_restore_pending}",
    )
