"""The slow failover tests. `make test-ledger-failover` runs them in a network namespace."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from failover.replicated_network import ReplicatedNetwork, run_replicated_network
from harness.postgresql import DatabaseCluster, DatabaseHost


@pytest.fixture
def system(tmp_path: Path) -> Iterator[ReplicatedNetwork]:
    with run_replicated_network(tmp_path, client_count=4) as replicated_network:
        yield replicated_network


@contextmanager
def cut_off_host(
    database: DatabaseCluster, host: DatabaseHost, is_reachable_by_ledger: bool
) -> Iterator[None]:
    """Silently drops the packets between `host` and the other hosts."""
    others = [other for other in database.hosts if other is not host]
    addresses = ", ".join(other.address for other in others)
    group_ids = ", ".join(str(other.group_id) for other in others)
    senders = f"{{ {group_ids} }}" if is_reachable_by_ledger else f"!= {host.group_id}"
    table = f"cut_{host.address}"
    rules = f"""table ip {table} {{ chain output {{
        type filter hook output priority 0
        meta skgid {host.group_id} ip daddr {{ {addresses} }} drop
        meta skgid {senders} ip daddr {host.address} drop
    }}; }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    yield
    subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def test_ledger_processes_killed_and_paused(system: ReplicatedNetwork) -> None:
    for ledger in system.network.ledgers:
        ledger.kill()
        system.load.wait_for_progress()
        ledger.start()
    for ledger in system.network.ledgers:
        ledger.send_signal(signal.SIGSTOP)
        system.load.wait_for_progress()
        ledger.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("role", ["leader", "sync_standby"])
def test_host_killed_twice(system: ReplicatedNetwork, role: str) -> None:
    for _ in range(2):
        host = system.database.wait_for_roles()[role]
        host.kill()
        system.load.wait_for_progress()
        host.restart()
        system.database.wait_for_roles()


@pytest.mark.parametrize(
    ("role", "is_reachable_by_ledger"),
    [("leader", False), ("leader", True), ("sync_standby", False)],
)
def test_host_cut_off(system: ReplicatedNetwork, role: str, is_reachable_by_ledger: bool) -> None:
    host = system.database.wait_for_roles()[role]
    with cut_off_host(system.database, host, is_reachable_by_ledger):
        system.load.wait_for_progress()
    assert system.database.wait_for_roles()["leader"] is not host
    system.load.wait_for_progress()
