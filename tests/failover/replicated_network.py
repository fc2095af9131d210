"""The replicated ledger under uploads, and what must hold after any fault."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.ledger import LedgerNetwork, create_ledger_network
from harness.postgresql import DatabaseCluster, query_database, run_database_cluster
from harness.uploads import UploadLoad, run_uploads

BALANCE = 10**9
MAX_DELAY_S = 60


@dataclass(frozen=True)
class ReplicatedNetwork:
    database: DatabaseCluster
    network: LedgerNetwork
    load: UploadLoad


@contextmanager
def run_replicated_network(directory: Path, client_count: int) -> Iterator[ReplicatedNetwork]:
    """On exit, asserts that no upload was delayed too long and no payment lost or repeated."""
    with (
        run_database_cluster(directory) as database,
        create_ledger_network(directory, ledger_count=2, epoch_s=5) as network,
    ):
        network.start_ledgers("--database", database.url)
        network.add_nodes(7)
        clients = [network.create_client(f"client{item}", BALANCE) for item in range(client_count)]
        with run_uploads(clients) as load:
            yield ReplicatedNetwork(database, network, load)

        slowest_s = max(upload.duration_s for upload in load.uploads)
        print(f"{len(load.uploads)} uploads, the slowest in {slowest_s:.1f} s")
        assert slowest_s <= MAX_DELAY_S
        receipted_prices: dict[str, int] = {}
        for client in clients:
            prices = load.list_prices(client)
            assert client.get_balance() == BALANCE - sum(prices.values())
            receipted_prices |= prices
        rows = query_database(database.url, "SELECT encode(address, 'hex'), price FROM payments")
        assert dict(rows) == receipted_prices
        assert network.run_command("check")["deposits"] == client_count * BALANCE
