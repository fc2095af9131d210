"""Regression: if only Patroni stalls on the primary's host, a standby is promoted, but the ledgers
keep using the old primary, and no upload succeeds.

The old primary precedes the new one in the database URL. In the control its whole host stalls.
"""

import time
from contextlib import ExitStack, suppress

import psutil
import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network
from harness.postgresql import PORT, DatabaseHost, run_database_cluster
from harness.programs import wait_until

RETRY_DURATION_S = 120


def list_host_processes(host: DatabaseHost) -> list[psutil.Process]:
    """Returns Patroni, and then the other processes of `host`."""
    server = psutil.Process(int((host._data_directory / "postmaster.pid").read_text().split()[0]))
    daemons = [psutil.Process(daemon.pid) for daemon in (host._patroni, host._etcd)]
    return [*daemons, server, *server.children()]


@pytest.mark.slow
def test_payments_continue_when_patroni_stalls(directory):
    with ExitStack() as stack:
        database = stack.enter_context(run_database_cluster(directory))
        network = stack.enter_context(create_ledger_network(directory, ledger_count=2))
        roles = database.wait_for_roles()
        hosts = [roles[role] for role in ("leader", "sync_standby", "replica")]
        servers = ",".join(f"{host.address}:{PORT}" for host in hosts)
        network.start_ledgers("--database", f"{database.url.split('@')[0]}@{servers}/larkspur")
        network.add_nodes(5)
        client = network.create_client("client", 10**9)
        client.run_command("put", "-", stdin=b"before")

        processes = list_host_processes(hosts[0])
        for process in processes if IS_CONTROL else processes[:1]:
            with suppress(psutil.NoSuchProcess):
                process.suspend()
        expected_roles = {"leader": hosts[1].name, "sync_standby": hosts[2].name}
        wait_until(
            lambda: expected_roles.items() <= hosts[1].fetch_roles().items(), 120, "a failover"
        )
        start_time = time.monotonic()
        upload = client.try_command("put", "-", "--retry-for", f"{RETRY_DURATION_S}s", stdin=b"x")
        assert_no_bug(
            upload.exit_status != 0,
            f"{time.monotonic() - start_time:.0f} s after the new primary had its synchronous "
            f"standby, put ends with {upload.get_error_code() or 'success'}",
        )
