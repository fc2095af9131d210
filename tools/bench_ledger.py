"""Measures the ledger's payments, registrations and epochs with many payments stored.

The ledger and its database run on the last 8 of the permitted cores. The others run the load
generator, five log replicas, and 30,000 modelled nodes with a TLS listener each. It needs root, for
its own network namespace.

The databases are under TMPDIR, which needs 3 GB for SQLite and 15 GB for PostgreSQL at the default
size.
"""

import argparse
import json
import os
import signal
import sqlite3
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.daemon import Daemon
from harness.ledger import LEDGER_PORT, LedgerNetwork, create_ledger_network
from harness.ledger_proxy import LedgerProxy
from harness.measurement import get_cpu_seconds
from harness.postgresql import query_database, run_database_cluster
from harness.programs import Json, build_command, wait_until
from testbed.namespace import enter_private_namespaces

LEDGER_CORE_COUNT = 8
NODE_COUNT = 30_000
NODE_SHARD_COUNT = 4
BOOTSTRAP_ENDPOINTS = [f"127.100.{index}.1:17411" for index in range(3)]
OUTAGE_START_S = 10
OUTAGE_DURATION_S = 60


@dataclass(frozen=True)
class Case:
    command: str  # Of ledger_benchmark.
    rate: int
    arguments: tuple[object, ...]  # The number of payers, and the range of their batch sizes.
    has_census: bool = False
    disturbance: str = ""
    client_rtt_ms: int = 0


CASES = {
    "quiet": Case("pay", 7200, (3000, 1, 4)),
    "peak": Case("pay", 7200, (3000, 1, 4), has_census=True),
    "overload": Case("pay", 21600, (3000, 1, 4), has_census=True),
    "single-chunks": Case("pay", 7200, (3000, 1, 1), has_census=True),
    "full-batches": Case("pay", 7200, (100, 128, 128, "--skewed")),
    "uploads": Case("upload", 7200, (500,), has_census=True),
    "fast-client": Case("upload", 1200, (1,), client_rtt_ms=250),
    "outage": Case("upload", 3600, (500,), disturbance="outage"),
    "beyond-memory": Case("pay", 7200, (3000, 1, 4), disturbance="eviction"),
    "epoch": Case("pay", 7200, (3000, 1, 4), disturbance="epoch"),
    "paused-replica": Case("pay", 7200, (3000, 1, 4), disturbance="SIGSTOP"),
    "killed-replica": Case("pay", 7200, (3000, 1, 4), disturbance="SIGKILL"),
}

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


def query_integer(url: str, query: str) -> int:
    if url.startswith("sqlite:"):
        with closing(sqlite3.connect(url.removeprefix("sqlite:"))) as database:
            return int(database.execute(query).fetchone()[0])
    return int(query_database(url, query)[0][0])


def measure_size(url: str) -> int:
    return query_integer(url, SQLITE_SIZE_QUERY if url.startswith("sqlite:") else SIZE_QUERY)


def run_benchmark(network: LedgerNetwork, *arguments: object) -> None:
    command = build_command("ledger_benchmark", "--dir", network.ledger_directory, *arguments)
    subprocess.run(command, check=True)


@contextmanager
def use_ledger_cores(cores: list[int]) -> Iterator[None]:
    """Processes that start meanwhile get the last of `cores`, and later ones the others."""
    os.sched_setaffinity(0, cores[-LEDGER_CORE_COUNT:])
    yield
    os.sched_setaffinity(0, cores[:-LEDGER_CORE_COUNT] or cores)


@contextmanager
def repeat_in_background(function: Callable[[], object], interval_s: float) -> Iterator[None]:
    is_stopped = threading.Event()

    def repeat() -> None:
        while not is_stopped.is_set():
            function()
            is_stopped.wait(interval_s)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def evict_pages(path: str) -> None:
    with Path(path).open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def get_recovery_seconds(paid_counts: list[int], rate: int) -> int | None:
    """Returns the time from the restart to the first five seconds that each have 95% of `rate`."""
    counts = paid_counts[OUTAGE_START_S + OUTAGE_DURATION_S :]
    starts = range(len(counts) - 4)
    return next((start for start in starts if min(counts[start : start + 5]) >= 0.95 * rate), None)


@dataclass
class Testbed:
    network: LedgerNetwork
    url: str
    cores: list[int]
    stack: ExitStack
    proxy_port: int = 17500

    def start_nodes(self) -> None:
        for index in range(NODE_SHARD_COUNT):
            arguments = ("--dir", self.network.ledger_directory, "nodes", index, NODE_SHARD_COUNT)
            log_file = self.network.directory / f"nodes{index}.log"
            self.stack.callback(
                Daemon(build_command("ledger_benchmark", *arguments), log_file).kill
            )
        for path in self.network.directory.glob("nodes*.log"):
            wait_until(path.read_text, 120, "the nodes listen")

    def count_census_visits(self) -> int:
        paths = self.network.directory.glob("nodes*.log")
        return sum(int(path.read_text().split()[-1]) for path in paths)

    def request_census(self) -> None:
        self.network.try_command("publish")

    def start_proxy(self, round_trip_ms: int) -> str:
        """Returns an endpoint that delays the ledger's responses."""
        host = self.network.endpoints[0].rpartition(":")[0]
        self.proxy_port += 1
        proxy = LedgerProxy((host, self.proxy_port), (host, LEDGER_PORT))
        proxy.reply_delay_s = round_trip_ms / 1000
        return f"{host}:{self.proxy_port}"

    def wait_for_idle_ledger(self) -> None:
        def is_idle() -> bool:
            start_seconds = get_cpu_seconds([self.network.ledgers[0].pid])
            time.sleep(1)
            return get_cpu_seconds([self.network.ledgers[0].pid]) - start_seconds < 0.1

        wait_until(is_idle, 300, "the ledger is idle")

    def start_disturbance(self, name: str, duration_s: int, stack: ExitStack) -> None:
        if name == "outage":
            time.sleep(OUTAGE_START_S)
            self.network.ledgers[0].kill()
            time.sleep(OUTAGE_DURATION_S)
            with use_ledger_cores(self.cores):
                self.network.ledgers[0].start()
        elif name == "eviction":
            # The kernel then caches no page for long, as with a table far beyond the memory.
            path = self.url.removeprefix("sqlite:")
            stack.enter_context(repeat_in_background(lambda: evict_pages(path), 0.1))
        elif name == "epoch":
            run_benchmark(self.network, "epoch")
        elif name:
            replica = self.network.log_replicas.daemons[0]
            time.sleep(duration_s / 3)
            replica.send_signal(signal.Signals[name])
            for step in (self.network.wait_for_replicas, replica.start, replica.kill):
                stack.callback(step)

    def measure_case(self, case: Case, rate: int, duration_s: int) -> Json:
        if case.disturbance == "outage":
            duration_s = OUTAGE_START_S + OUTAGE_DURATION_S + 30
        arguments = (case.command, rate, duration_s, *case.arguments)
        if case.client_rtt_ms:
            arguments += ("--connect", self.start_proxy(case.client_rtt_ms))
        command = build_command(
            "ledger_benchmark", "--json", "--dir", self.network.ledger_directory
        )
        if not case.has_census:
            self.wait_for_idle_ledger()
        earlier_count = query_integer(self.url, "SELECT payment_count FROM books")
        with subprocess.Popen([*command, *map(str, arguments)], stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            if (line := process.stdout.readline()) != b"started\n":
                raise RuntimeError(f"ledger_benchmark printed {line + process.stdout.read()!r}")
            pid = self.network.ledgers[0].pid
            start_time, start_seconds = time.monotonic(), get_cpu_seconds([pid])
            earlier_visit_count = self.count_census_visits()
            with ExitStack() as stack:
                if case.has_census:
                    stack.enter_context(repeat_in_background(self.request_census, 3))
                self.start_disturbance(case.disturbance, duration_s, stack)
                process.stdout.readline()
                elapsed_s = time.monotonic() - start_time
                visit_count = self.count_census_visits() - earlier_visit_count
                usage: Json = {"census_nodes_per_s": round(visit_count / elapsed_s)}
                if pid == self.network.ledgers[0].pid:
                    usage["ledger_cores"] = round(
                        (get_cpu_seconds([pid]) - start_seconds) / elapsed_s, 2
                    )
            figures: Json = json.loads(process.stdout.read())
        if process.returncode != 0:
            raise RuntimeError(f"ledger_benchmark failed: {figures}")
        # A request that has failed other than by a refusal may have been charged.
        new_count = query_integer(self.url, "SELECT payment_count FROM books") - earlier_count
        if case.disturbance != "epoch" and not (
            0 <= new_count - figures["paid_count"] <= figures["failed_count"]
        ):
            raise RuntimeError(f"the ledger has {new_count} new payments, but reported {figures}")
        if case.disturbance == "outage":
            figures["recovery_s"] = get_recovery_seconds(figures["paid_counts"], rate)
        return figures | usage


def measure_other_figures(network: LedgerNetwork) -> None:
    for benchmark in ("audit", "confirm", "census"):
        run_benchmark(network, benchmark)
    for command in (("status",), ("backup", network.directory / "backup")):
        start_time = time.monotonic()
        network.run_command(*command)
        print(f"{command[0]}_s  {time.monotonic() - start_time:.1f}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--database", choices=("sqlite", "postgresql"), default="sqlite")
    parser.add_argument("--payments", type=int, default=20_000_000, help="stored beforehand")
    parser.add_argument(
        "--cases", nargs="+", default=list(CASES), help=f"NAME or NAME=RATE, of {', '.join(CASES)}"
    )
    parser.add_argument("--duration", type=int, default=20, help="seconds per case")
    parser.add_argument("--replica-rtt-ms", type=int, default=50, help="added to each round trip")
    parser.add_argument("--only-payments", action="store_true", help="skip the other figures")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    enter_private_namespaces()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cores = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="larkspur-")))
        with use_ledger_cores(cores):
            url = stack.enter_context(run_database(options.database, directory))
        network = stack.enter_context(
            create_ledger_network(directory, bootstrap=BOOTSTRAP_ENDPOINTS, section_depth=6)
        )
        network.log_replicas.replica_count = 5
        proxies = network.log_replicas.add_delay(0)
        network.log_replicas.prepare_serve_arguments()
        with use_ledger_cores(cores):
            network.start_ledgers("--database", url)
        network.run_command("publish")
        run_benchmark(network, "register")
        empty_size = measure_size(url)
        run_benchmark(network, "load", options.payments)
        print(f"bytes_per_payment  {(measure_size(url) - empty_size) / options.payments:.1f}")
        testbed = Testbed(network, url, cores, stack)
        testbed.start_nodes()
        testbed.request_census()
        wait_until(lambda: testbed.count_census_visits() >= NODE_COUNT, 300, "the first census")
        for proxy in proxies:
            proxy.reply_delay_s = options.replica_rtt_ms / 1000
        for text in options.cases:
            name, _, rate = text.partition("=")
            case = CASES[name]
            if case.disturbance == "eviction" and options.database != "sqlite":
                continue
            figures = testbed.measure_case(case, int(rate or case.rate), options.duration)
            print(text, json.dumps(figures))
        start_time = time.monotonic()
        network.run_command("check")
        print(f"check_s  {time.monotonic() - start_time:.1f}")
        if not options.only_payments:
            measure_other_figures(network)


if __name__ == "__main__":
    main()
