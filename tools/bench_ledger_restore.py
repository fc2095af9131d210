"""Measures backup, restore and check of an SQLite ledger with many payments.

TMPDIR needs 130 bytes per payment. From the restore on, the databases are evicted from the page
cache twice a second, as if they exceeded the memory.
"""

import argparse
import contextlib
import os
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from bench_ledger import measure_size, run_benchmark
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.measurement import get_cpu_seconds, get_memory_mib
from harness.programs import build_command, run_json_command, wait_until

TIMEOUT_S = 86400
# The batches of an upload at 10 Mbit/s that share a journal entry.
CHUNKS_PER_ENTRY = 128


def evict_databases(directory: Path) -> None:
    while True:
        with contextlib.suppress(OSError):
            for path in directory.glob("*/ledger.sqlite*"):
                if not path.name.endswith(("-wal", "-shm", "-lock")):
                    with path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.5)


@contextlib.contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}_s  {time.monotonic() - start_time:.1f}")


def run_timed(network: LedgerNetwork, name: str, *arguments: object) -> None:
    command = build_command("larkspur-ledger", "--dir", network.ledger_directory, *arguments)
    with print_duration(name):
        run_json_command(command, timeout_s=TIMEOUT_S).require_success()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payments", type=int, default=20_000_000, help="in the backup")
    parser.add_argument("--new-payments", type=int, default=545_000, help="only in the log")
    parser.add_argument("--batch-size", type=int, default=4, help="payments per request")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="larkspur-") as name,
        create_ledger_network(Path(name)) as network,
    ):
        backup, url = Path(name) / "backup", f"sqlite:{network.ledger_directory}/ledger.sqlite"
        network.start_ledgers()
        run_benchmark(network, "register")

        def add_payments(command: str, count: int, batch_size: int) -> None:
            size = measure_size(url)
            run_benchmark(network, command, count, batch_size)
            print(f"{command}_bytes_per_payment  {(measure_size(url) - size) / count:.1f}")

        add_payments("load", options.payments, CHUNKS_PER_ENTRY)
        run_timed(network, "backup", "backup", backup)
        add_payments("log", options.new_payments, options.batch_size)
        accounts = network.run_command("accounts")

        network.stop_ledgers()
        for path in network.ledger_directory.glob("ledger.sqlite*"):
            path.unlink()
        threading.Thread(target=evict_databases, args=(Path(name),), daemon=True).start()
        run_timed(network, "restore", "restore", backup)
        ledger = network.ledgers[0]
        with print_duration("replay"):
            ledger.start()
            wait_until(
                lambda: str(network.run_command("replica", "list")["state"]) == "writing",
                TIMEOUT_S,
                "the log is replayed",
            )
        print(f"replay_cpu_s  {get_cpu_seconds([ledger.pid]):.1f}")
        assert network.run_command("accounts") == accounts

        run_timed(network, "backup_update", "backup", "--update", backup)
        run_timed(network, "check", "check")
        print(f"ledger_peak_mib  {get_memory_mib(ledger.pid, 'VmHWM'):.0f}")


if __name__ == "__main__":
    main()
