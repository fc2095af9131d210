"""Measures the ledger's payments, registrations and epochs with many payments stored.

The databases are under TMPDIR, which needs 3 GB for SQLite and 15 GB for PostgreSQL at the default
size. To measure accounts that exceed the memory, run it in a cgroup with a memory limit. The load
generator itself needs more than 270 MB for 30 s at 6,300 payments a second.

The log has three replicas on this machine, which share its disk.
"""

import argparse
import os
import signal
import sqlite3
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from harness.daemon import Daemon
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.measurement import get_cpu_seconds
from harness.postgresql import query_database, run_database_cluster
from harness.programs import build_command

SIZE_QUERY = "SELECT pg_database_size(current_database())"
# The size of the file includes free pages, and omits those in the write-ahead log.
SQLITE_SIZE_QUERY = (
    "SELECT (page_count - freelist_count) * page_size "
    "FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
)


@contextmanager
def run_database(kind: str, directory: Path) -> Iterator[str]:
    if kind == "sqlite":
        yield f"sqlite:{directory}/ledger.sqlite"
        return
    with run_database_cluster(directory) as cluster:
        # The third host would only compete for this machine's one disk.
        cluster.wait_for_roles()["replica"].kill_database()
        yield cluster.url


def measure_size(url: str) -> int:
    if url.startswith("sqlite:"):
        with closing(sqlite3.connect(url.removeprefix("sqlite:"))) as database:
            return int(database.execute(SQLITE_SIZE_QUERY).fetchone()[0])
    return int(query_database(url, SIZE_QUERY)[0][0])


def run_benchmark(network: LedgerNetwork, *arguments: object) -> None:
    command = build_command("ledger_benchmark", "--dir", network.ledger_directory, *arguments)
    subprocess.run(command, check=True)


def pin_processes(daemons: list[Daemon], core: int) -> None:
    for daemon in daemons:
        for thread in Path(f"/proc/{daemon.pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), {core})


@contextmanager
def print_cpu_seconds(network: LedgerNetwork) -> Iterator[None]:
    pids = {"ledger": network.ledgers[0].pid, "replica": network.log_replicas.daemons[0].pid}
    start_seconds = {name: get_cpu_seconds([pid]) for name, pid in pids.items()}
    yield
    for name, pid in pids.items():
        print(f"{name}_cpu_s  {get_cpu_seconds([pid]) - start_seconds[name]:.1f}")


def measure_disturbed_payments(network: LedgerNetwork, rate: int, duration_s: int) -> None:
    print("while an epoch closes:")
    epoch = threading.Thread(target=run_benchmark, args=(network, "epoch"))
    epoch.start()
    run_benchmark(network, "pay", rate, duration_s)
    epoch.join()
    for replica in network.log_replicas.daemons[:1]:
        for number in (signal.SIGSTOP, signal.SIGKILL):
            print(f"while one replica gets {number.name}:")
            threading.Timer(duration_s / 3, os.kill, (replica.pid, number)).start()
            run_benchmark(network, "pay", rate, duration_s)
            replica.kill()
            replica.start()
            network.wait_for_replicas()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--database", choices=("sqlite", "postgresql"), default="sqlite")
    parser.add_argument("--payments", type=int, default=20_000_000, help="stored beforehand")
    parser.add_argument("--rates", type=int, nargs="+", default=[6300] * 3, help="payments/s")
    parser.add_argument("--duration", type=int, default=60, help="seconds per rate")
    parser.add_argument("--replica-rtt-ms", type=int, default=0, help="added to each round trip")
    parser.add_argument(
        "--one-core", action="store_true", help="one for the ledger, one for the log"
    )
    parser.add_argument("--only-payments", action="store_true", help="skip the other figures")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="larkspur-") as name,
        run_database(options.database, Path(name)) as url,
        create_ledger_network(Path(name)) as network,
    ):
        if options.replica_rtt_ms:
            network.log_replicas.add_delay(options.replica_rtt_ms / 1000)
        network.start_ledgers("--database", url)
        if options.one_core:
            *_, ledger_core, replica_core = sorted(os.sched_getaffinity(0))
            pin_processes(network.ledgers, ledger_core)
            pin_processes(network.log_replicas.daemons, replica_core)
        with print_cpu_seconds(network):
            run_benchmark(network, "register")
        empty_size = measure_size(url)
        run_benchmark(network, "load", options.payments)
        print(f"bytes_per_payment  {(measure_size(url) - empty_size) / options.payments:.1f}")
        for rate in options.rates:
            with print_cpu_seconds(network):
                run_benchmark(network, "pay", rate, options.duration)
        if options.only_payments:
            return
        measure_disturbed_payments(network, options.rates[0], options.duration)
        for benchmark in ("audit", "confirm", "census"):
            run_benchmark(network, benchmark)
        for command in (("status",), ("check",), ("backup", Path(name) / "backup")):
            start_time = time.monotonic()
            network.run_command(*command)
            print(f"{command[0]}_s  {time.monotonic() - start_time:.1f}")


if __name__ == "__main__":
    main()
