"""Runs the production set-up of the ledger on this machine, until it is interrupted.

Three hosts with etcd, Patroni and PostgreSQL, two ledger processes, and a few nodes. All data is
deleted on exit.
"""

import argparse
import signal
import tempfile
from contextlib import suppress
from pathlib import Path

from harness.ledger import create_ledger_network
from harness.postgresql import run_database_cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=7, help="the number of storage nodes")
    node_count = parser.parse_args().nodes
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        suppress(KeyboardInterrupt),
        tempfile.TemporaryDirectory(prefix="larkspur-") as name,
        run_database_cluster(Path(name)) as database,
        create_ledger_network(Path(name), ledger_count=2) as network,
    ):
        network.start_ledgers("--database", database.url)
        client = network.create_client("client", balance=10**9)
        network.add_nodes(node_count)
        print(f"Primary:  {database.wait_for_roles()['leader'].address}")
        print(f"Ledgers:  {', '.join(network.endpoints)}")
        print(f"Logs:     {name}")
        print(f"Try:      larkspur-ledger status --dir {network.ledger_directory}")
        print(f"          larkspur --home {client.home} put FILE")
        print("Press Ctrl-C to stop.", flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
