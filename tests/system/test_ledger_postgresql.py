"""The ledger on one PostgreSQL server."""

import os
import subprocess

import pytest

from harness.ledger import create_ledger_network
from harness.postgresql import query_database, run_postgresql
from harness.programs import PROGRAM_DIRECTORY, wait_until


@pytest.fixture
def url():
    with run_postgresql() as server_url:
        yield server_url


@pytest.mark.parametrize("program", ["sql_test", "postgresql_test", "ledger_test"])
def test_unit_tests_pass_on_postgresql(url, program):
    query_database(url, "ALTER SYSTEM SET fsync = off")
    query_database(url, "SELECT pg_reload_conf()")
    command = [PROGRAM_DIRECTORY.parent / "test" / program, "--gtest_brief=1"]
    subprocess.run(command, env=os.environ | {"LARKSPUR_TEST_POSTGRESQL": url}, check=True)
    assert query_database(url, "SELECT 1 FROM pg_database WHERE datname LIKE 'test_%'")


def test_retry_is_not_confirmed_by_unreplicated_row(url, tmp_path):
    """A standby's slot without the standby: commits are visible, but a failover loses them."""
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers("--database", url)
        client = network.create_client("client")
        deposit = ("deposit", client.get_account(), 5, "--reference", "first")
        query_database(url, "SELECT pg_create_physical_replication_slot('standby')")

        assert network.try_command(*deposit, "--timeout", 2).exit_status == 75
        wait_until(lambda: query_database(url, "SELECT 1 FROM journal"), 60, "the row is visible")
        retry = network.try_command(*deposit, "--timeout", 15)
        assert retry.get_error_code() == "ledger_unavailable"

        query_database(url, "SELECT pg_drop_replication_slot('standby')")
        assert network.run_command(*deposit)["balance"] == 5
