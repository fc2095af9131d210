"""A network whose ledger processes, database and nodes a test controls one by one."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.daemon import Daemon
from harness.devnet import Client, fetch_node_page
from harness.log_replicas import LogReplicas
from harness.network import choose_loopback_addresses
from harness.programs import Json, Outcome, build_command, run_json_command, wait_until

LEDGER_PORT = 17400
NODE_PORT = 17401
STATUS_PORT = 17402
MAX_NODE_COUNT = 100
START_TIMEOUT_S = 120


class LedgerNetwork:
    """Creates a test network in `directory`. Its processes are stopped when `stack` closes."""

    def __init__(
        self,
        directory: Path,
        stack: ExitStack,
        ledger_count: int,
        parameters: dict[str, object],
        bootstrap: list[str] | None = None,
        addresses: list[str] | None = None,
    ) -> None:
        self.directory = directory
        self.ledger_directory = directory / "ledger"
        self.network_file = self.ledger_directory / "network.json"
        if addresses:
            replica_address = addresses[0]
        else:
            *addresses, replica_address = choose_loopback_addresses(
                ledger_count + MAX_NODE_COUNT + 1
            )
        self.endpoints = [f"{address}:{LEDGER_PORT}" for address in addresses[:ledger_count]]
        self.ledgers: list[Daemon] = []
        self.nodes: list[Daemon] = []
        self.node_ids: list[str] = []
        self._node_addresses = addresses[ledger_count:]
        self._stack = stack
        self.log_replicas = LogReplicas(stack, directory, replica_address)
        # If positive at the first start, this many of the first nodes are the replicas instead.
        self.replica_node_count = 0
        bootstrap = bootstrap or [f"{address}:{NODE_PORT}" for address in self._node_addresses[:3]]
        self.run_command(
            *("init", "--test-network", "--endpoint", *self.endpoints, "--bootstrap", *bootstrap),
            *(f"--param={name}={value}" for name, value in parameters.items()),
        )

    def try_command(self, *arguments: object) -> Outcome:
        command = build_command("larkspur-ledger", "--dir", self.ledger_directory, *arguments)
        return run_json_command(command)

    def run_command(self, *arguments: object) -> Json:
        return self.try_command(*arguments).require_success()

    def start_ledgers(self, *arguments: object) -> None:
        """Replaces the ledger processes by ones with the given arguments of `serve`.

        The first one writes, and the others are standbys on its database.
        """
        self.stop_ledgers()
        command = ("larkspur-ledger", "serve", "--dir", self.ledger_directory)
        arguments += self._prepare_replica_arguments()
        self.ledgers = []
        for index, endpoint in enumerate(self.endpoints):
            options = ("--listen", endpoint, *arguments, *(["--standby"] if index > 0 else []))
            self.ledgers.append(self._start_daemon(f"ledger{index}", *command, *options))
            probe = ("replica", "list") if index > 0 else ("invitations",)
            self.run_command(*probe, "--connect", endpoint)

    def stop_ledgers(self) -> None:
        for ledger in self.ledgers:
            ledger.stop()

    def create_client(self, name: str, balance: int = 0) -> Client:
        client = Client(self.directory / name)
        account = client.run_command("init", "--network", self.network_file)["account"]
        if balance > 0:
            self.run_command("deposit", account, balance, "--reference", name)
        return client

    def add_nodes(
        self, count: int, *arguments: object, program: str = "larkspur-node", capacity: str = "1T"
    ) -> None:
        """Starts more nodes, with one new payout account, and waits until they are active."""
        operator = Client(self.directory / f"operator{len(self.nodes)}")
        payout_account = operator.run_command("init", "--network", self.network_file)["account"]
        token = self.run_command("invite", "--uses", count)["tokens"][0]
        indexes = range(len(self.nodes), len(self.nodes) + count)
        for index in indexes:
            address = self._node_addresses[index]
            node = self._start_daemon(
                *(f"node{index}", program, "--data-dir", self.get_data_directory(index)),
                *("--network", self.network_file, "--listen", f"{address}:{NODE_PORT}"),
                *("--status-listen", f"{address}:{STATUS_PORT}", "--capacity", capacity),
                *("--invite", token, "--payout-account", payout_account, *arguments),
            )
            self.nodes.append(node)
        wait_until(lambda: all(map(self._is_active, indexes)), START_TIMEOUT_S, "nodes are active")
        self.node_ids += [self.fetch_node_status(index)["node_id"] for index in indexes]

    def get_data_directory(self, node_index: int) -> Path:
        return self.directory / f"node{node_index}"

    def get_node_endpoint(self, node_index: int) -> str:
        return f"{self._node_addresses[node_index]}:{NODE_PORT}"

    def list_replica_states(self) -> list[str]:
        return [row["state"] for row in self.run_command("replica", "list")["replicas"]]

    def wait_for_replicas(self) -> None:
        wait_until(lambda: set(self.list_replica_states()) == {"current"}, 60, "all replicas count")

    def get_status_url(self, node_index: int) -> str:
        return f"http://{self._node_addresses[node_index]}:{STATUS_PORT}"

    def fetch_node_status(self, node_index: int) -> Json:
        return fetch_node_page(self.get_status_url(node_index), "/status")

    def _prepare_replica_arguments(self) -> tuple[str, ...]:
        if self.replica_node_count == 0:
            return tuple(self.log_replicas.prepare_serve_arguments())
        indexes = range(self.replica_node_count)
        return tuple(f"--replica={self.get_node_endpoint(index)}" for index in indexes)

    def _is_active(self, node_index: int) -> bool:
        try:
            return bool(self.fetch_node_status(node_index)["state"] == "active")
        except OSError:
            return False

    def _start_daemon(self, name: str, program: str, *arguments: object) -> Daemon:
        daemon = Daemon(build_command(program, *arguments), self.directory / f"{name}.log")
        self._stack.callback(daemon.kill)
        return daemon


@contextmanager
def create_ledger_network(
    directory: Path, ledger_count: int = 1, bootstrap: list[str] | None = None, **parameters: object
) -> Iterator[LedgerNetwork]:
    with ExitStack() as stack:
        yield LedgerNetwork(directory, stack, ledger_count, parameters, bootstrap)
