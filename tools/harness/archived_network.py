"""The networks of tests/fixtures, which create_format_fixture.py has archived."""

import fcntl
import json
import shutil
import tarfile
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.formats import LEDGER_DUMP_NAME
from harness.ledger import NODE_PORT, START_TIMEOUT_S, STATUS_PORT, LedgerNetwork
from harness.postgresql import load_dump, query_database, run_postgresql
from harness.programs import REPOSITORY, Json, wait_until

FIXTURE_DIRECTORY = REPOSITORY / "tests/fixtures"
NODE_COUNT = 3


class ArchivedNetwork(LedgerNetwork):
    def read_expected(self) -> Json:
        expected: Json = json.loads((self.directory / "expected.json").read_text())
        return expected

    def has_log(self) -> bool:
        return (self.get_data_directory(0) / "ledger_log.sqlite").exists()

    def start_processes(self, *node_arguments: object) -> None:
        """Starts the nodes first, since a ledger with a log serves nothing without them."""
        indexes = range(NODE_COUNT)
        for index in indexes:
            address = self._node_addresses[index]
            node = self._start_daemon(
                *(f"node{index}", "larkspur-node", "--data-dir", self.get_data_directory(index)),
                *("--network", self.network_file, "--listen", f"{address}:{NODE_PORT}"),
                *("--status-listen", f"{address}:{STATUS_PORT}", "--capacity", "1T"),
                *node_arguments,
            )
            self.nodes.append(node)
        self.replica_node_count = NODE_COUNT if self.has_log() else 0
        self.start_ledgers()
        wait_until(lambda: all(map(self._is_active, indexes)), START_TIMEOUT_S, "nodes are active")
        self.node_ids = [self.fetch_node_status(index)["node_id"] for index in indexes]

    def delete_database(self) -> None:
        if (self.directory / LEDGER_DUMP_NAME).exists():
            url = (self.ledger_directory / "database.url").read_text()
            query_database(url, "DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        else:
            (self.ledger_directory / "ledger.sqlite").unlink()


def update_json_file(path: Path, update: Callable[[Json], object]) -> None:
    document = json.loads(path.read_text())
    update(document)
    path.write_text(json.dumps(document))


def write_archive(directory: Path, archive_path: Path) -> None:
    """Omits the logs of the network in `directory`."""
    with tarfile.open(archive_path, "x:xz") as archive:
        for path in sorted(directory.iterdir()):
            if path.suffix != ".log":
                archive.add(path, path.name)


@contextmanager
def _reserve_subnet(endpoint: str) -> Iterator[list[str]]:
    """Yields the addresses of the /24 of `endpoint`, once no concurrent test run uses them."""
    prefix = endpoint.rpartition(".")[0]
    with Path(tempfile.gettempdir(), f"larkspur-{prefix}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield [f"{prefix}.{host}" for host in range(1, 255)]


@contextmanager
def extract_network(archive_name: str, directory: Path) -> Iterator[ArchivedNetwork]:
    """Yields the network, not yet started, on new loopback addresses unless those are signed."""
    with ExitStack() as stack:
        archive = stack.enter_context(tarfile.open(FIXTURE_DIRECTORY / archive_name))
        network_file = archive.extractfile("ledger/network.json")
        assert network_file
        archived = json.load(network_file)
        is_signed = "signature" in archived
        subnet = (
            stack.enter_context(_reserve_subnet(archived["bootstrap"][0])) if is_signed else None
        )
        network = ArchivedNetwork(directory, stack, 1, {}, addresses=subnet)
        addresses = json.loads(network.network_file.read_text())

        def replace_addresses(document: Json) -> None:
            document["bootstrap"] = addresses["bootstrap"]
            document["ledger"]["endpoints"] = addresses["ledger"]["endpoints"]

        shutil.rmtree(network.ledger_directory)
        archive.extractall(directory)
        for path in [] if is_signed else directory.glob("*/network.json"):
            update_json_file(path, replace_addresses)
        if (directory / LEDGER_DUMP_NAME).exists():
            url = stack.enter_context(run_postgresql())
            load_dump(url, directory / LEDGER_DUMP_NAME)
            (network.ledger_directory / "database.url").write_text(url)
        yield network
