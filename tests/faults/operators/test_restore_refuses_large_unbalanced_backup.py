"""`restore` refuses a backup of over 512 MiB in which one bit of a balance is inverted.

Free pages make the database that large. In the control, it has none.
"""

import shutil

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.formats import execute_sql

MAX_VERIFIED_SIZE = 512 * MIB
DAMAGED_BALANCE = BALANCE ^ (1 << 30)


@pytest.mark.slow
def test_restore_refuses_large_unbalanced_backup(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    backup = network.create_backup()
    database = backup / "ledger.sqlite"
    # A large backup has no checksum after an update.
    (backup / "database.checksum").unlink()
    if not IS_CONTROL:
        execute_sql(database, f"CREATE TABLE padding AS SELECT zeroblob({MAX_VERIFIED_SIZE})")
        execute_sql(database, "DROP TABLE padding")
        require_condition(database.stat().st_size > MAX_VERIFIED_SIZE, "the backup is large")
    statement = "UPDATE accounts SET balance = ? WHERE balance = ?"
    execute_sql(database, statement, DAMAGED_BALANCE, BALANCE)

    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    outcome = network.try_command("restore", backup)
    if outcome.exit_status != 0:
        require_condition(outcome.get_error_code() == "corrupt_data", f"refusal: {outcome.output}")
        return
    network.start_ledgers()
    balance = client.get_balance()
    assert_no_bug(balance != BALANCE, f"the restored balance is {balance}, expected {BALANCE}")
