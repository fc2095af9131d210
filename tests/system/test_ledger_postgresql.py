"""The ledger on one PostgreSQL server."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

import psutil
import pytest

from harness.daemon import kill_process_tree
from harness.ledger import create_ledger_network
from harness.postgresql import BIN_DIRECTORY, query_database, run_postgresql
from harness.programs import PROGRAM_DIRECTORY, wait_until


@pytest.fixture
def url():
    with run_postgresql() as server_url:
        yield server_url


def run_test_shard(program, shard_count, shard_index):
    with run_postgresql() as url:
        query_database(url, "ALTER SYSTEM SET fsync = off")
        query_database(url, "SELECT pg_reload_conf()")
        command = [PROGRAM_DIRECTORY.parent / "test" / program, "--gtest_brief=1"]
        variables = {
            # Each test connects anew, and the default of 2 s is meant for a failover.
            "LARKSPUR_TEST_POSTGRESQL": f"{url}&connect_timeout=60",
            "GTEST_TOTAL_SHARDS": str(shard_count),
            "GTEST_SHARD_INDEX": str(shard_index),
        }
        subprocess.run(command, env=os.environ | variables, check=True)
        assert query_database(url, "SELECT 1 FROM pg_database WHERE datname LIKE 'test_%'")


@pytest.mark.parametrize(
    ("program", "shard_count"),
    [("sql_test", 1), ("postgresql_test", 1), ("bank_import_test", 2), ("ledger_test", 6)],
)
def test_unit_tests_pass_on_postgresql(program, shard_count):
    with ThreadPoolExecutor(shard_count) as executor:
        list(executor.map(partial(run_test_shard, program, shard_count), range(shard_count)))


@pytest.mark.parametrize(
    ("program", "options"),
    [
        ("pg_basebackup", ("--checkpoint=fast", "--max-rate=32k", "--status-interval=1")),
        ("pg_receivewal", ("--synchronous",)),
    ],
)
def test_backup_tool_confirms_no_commit(url, tmp_path, program, options):
    """Patroni sets the name * while no standby is left, and these programs match it."""
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers("--database", url)
        deposit = ("deposit", network.create_client("client").get_account(), 5, "--reference", "1")
        query_database(url, "ALTER SYSTEM SET synchronous_standby_names = '*'")
        query_database(url, "SELECT pg_reload_conf()")
        (tmp_path / "copy").mkdir()
        command = [BIN_DIRECTORY / program, "-d", url, "-D", tmp_path / "copy", *options]
        with subprocess.Popen(command) as backup, ThreadPoolExecutor() as executor:
            try:
                query = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"
                wait_until(lambda: query_database(url, query), 60, "the backup is synchronous")
                outcome = executor.submit(network.try_command, *deposit, "--timeout", 5)
                # The backup reports only whole WAL files as flushed.
                while not wait([outcome], timeout=0.5).done:
                    query_database(url, "SELECT pg_switch_wal()")
            finally:
                kill_process_tree(psutil.Process(backup.pid))
        assert outcome.result().get_error_code() == "ledger_unavailable"


def test_password_is_neither_in_process_list_nor_in_error(url, tmp_path):
    with create_ledger_network(tmp_path) as network:
        outcome = network.try_command("serve", "--database", "postgresql://user:50%secret@/books")
        assert outcome.get_error_code() == "invalid_argument"
        assert "secret" not in outcome.stderr
        network.start_ledgers("--database", url.replace("postgres@", "postgres:secret@"))
        assert "secret" not in " ".join(psutil.Process(network.ledgers[0].pid).cmdline())


def test_retry_is_not_confirmed_by_unreplicated_row(url, tmp_path):
    """A standby's slot without the standby: commits are visible, but a failover loses them."""
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers("--database", url)
        client = network.create_client("client")
        deposit = ("deposit", client.get_account(), 5, "--reference", "first")
        # The slot appears with the deposit's row, since its audit entry must be replicated first.
        query_database(
            url,
            """CREATE FUNCTION create_slot() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                 PERFORM pg_create_physical_replication_slot('standby')
                   WHERE NOT EXISTS (SELECT FROM pg_replication_slots);
                 RETURN NULL;
               END $$;
               CREATE TRIGGER create_slot AFTER INSERT ON journal
                 FOR EACH ROW EXECUTE FUNCTION create_slot();
               SELECT 1""",
        )

        assert network.try_command(*deposit, "--timeout", 2).exit_status == 75
        wait_until(lambda: query_database(url, "SELECT 1 FROM journal"), 60, "the row is visible")
        retry = network.try_command(*deposit, "--timeout", 15)
        assert retry.get_error_code() == "ledger_unavailable"

        query_database(url, "SELECT pg_drop_replication_slot('standby')")
        assert network.run_command(*deposit)["balance"] == 5
