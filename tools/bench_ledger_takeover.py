"""Measures how far a standby lags under payments, and the payments' latency while it takes over.

Each ledger has its own SQLite database under TMPDIR, and the log has three replicas.
"""

import argparse
import sqlite3
import tempfile
import threading
import time
from contextlib import closing
from pathlib import Path

from bench_ledger import run_benchmark
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.measurement import get_cpu_seconds


def get_last_index(directory: Path) -> int:
    uri = f"file:{directory / 'ledger.sqlite'}?mode=ro"
    with closing(sqlite3.connect(uri, uri=True, timeout=30)) as database:
        return int(database.execute("SELECT MAX(log_index) FROM log_entries").fetchone()[0])


def measure_lag(network: LedgerNetwork, standby_directory: Path) -> float:
    """Returns the seconds until the standby has the writer's current last entry."""
    start_time, index = time.monotonic(), get_last_index(network.ledger_directory)
    while get_last_index(standby_directory) < index:
        time.sleep(0.02)
    return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=7200, help="payments/s")
    parser.add_argument("--duration", type=int, default=20, help="seconds per phase")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="larkspur-") as name,
        create_ledger_network(Path(name), ledger_count=2) as network,
    ):
        network.start_ledgers()
        run_benchmark(network, "register")
        writer, standby = network.ledgers
        standby.stop()
        standby_directory = Path(name, "standby")
        network.run_command("backup", standby_directory)
        standby.command[standby.command.index("--dir") + 1] = str(standby_directory)
        standby.start()
        network.run_command("replica", "list", "--connect", network.endpoints[1])

        print("while the standby follows:", flush=True)
        start_cpu_s = get_cpu_seconds([standby.pid])
        load = threading.Thread(
            target=run_benchmark, args=(network, "pay", options.rate, options.duration)
        )
        load.start()
        max_lag_s = 0.0
        while load.is_alive():
            max_lag_s = max(max_lag_s, measure_lag(network, standby_directory))
            time.sleep(0.2)
        print(f"max_lag_s  {max_lag_s:.2f}")
        print(f"standby_cpu_s  {get_cpu_seconds([standby.pid]) - start_cpu_s:.1f}")

        print("while the writer is killed:", flush=True)
        threading.Timer(options.duration / 2, writer.kill).start()
        run_benchmark(network, "pay", options.rate, options.duration)
        print(f"is_balanced  {network.run_command('check')['is_balanced']}")


if __name__ == "__main__":
    main()
