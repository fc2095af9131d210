"""A ledger, a client, and nodes with settings of their own. Needs a private network namespace."""

import atexit
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.cluster_node import ClusterNode
from harness.daemon import Daemon
from harness.devnet import Client
from harness.footage import write_random_file
from harness.log_replicas import LogReplicas
from harness.programs import Json, Outcome, build_command, run_json_command, run_program, wait_until

GROUP_SIZE = 5
NODE_PORT = 7400
CLIENT_TIMEOUT_S = 900


class Cluster:
    """`parameters` are network parameters. Nodes 0 to 2 are the bootstrap nodes."""

    ledger_ip = "127.0.0.1"
    init_arguments: Sequence[str] = ("--test-network",)

    def __init__(
        self, directory: Path, serve_arguments: Sequence[str] = (), **parameters: object
    ) -> None:
        self.directory = directory
        self.nodes: list[ClusterNode] = []
        self.file_count = 0
        self.ledger_directory = directory / "ledger"
        self.network_file = self.ledger_directory / "network.json"
        self.run_ledger_command(
            *("init", "--endpoint", f"{self.ledger_ip}:7300", *self.init_arguments),
            *(f"--bootstrap={self.get_node_ip(index)}:{NODE_PORT}" for index in range(3)),
            *(f"--param={name}={value}" for name, value in parameters.items()),
        )
        serve = ("--dir", self.ledger_directory, "serve", *serve_arguments)
        stack = ExitStack()
        atexit.register(stack.close)
        self.log_replicas = LogReplicas(stack, directory, self.ledger_ip)
        serve += tuple(self.log_replicas.prepare_serve_arguments())
        self.ledger = Daemon(build_command("larkspur-ledger", *serve), directory / "ledger.log")
        self.token = self.run_ledger_command("invite", "--uses", 1000)["tokens"][0]
        self.account = self.run_client_command("init", "--network", self.network_file)["account"]
        self.run_ledger_command("deposit", self.account, 10**9, "--reference", "test")

    def get_node_ip(self, index: int) -> str:
        return f"127.1.{index}.1"

    def get_node_defaults(self) -> dict[str, object]:
        return {"capacity": "2G", "min_free_space": "1M", "uplink": "1000Mbit"}

    def run_ledger_command(self, *arguments: object) -> Json:
        return run_program("larkspur-ledger", "--dir", self.ledger_directory, *arguments)

    def try_client_command(self, *arguments: object, home: str = "home") -> Outcome:
        command = Client(self.directory / home).build_command(*arguments)
        return run_json_command(command, timeout_s=CLIENT_TIMEOUT_S)

    def run_client_command(self, *arguments: object) -> Json:
        return self.try_client_command(*arguments).require_success()

    def add_node(self, **settings: object) -> ClusterNode:
        """`settings` has the keys of node.toml."""
        index = len(self.nodes)
        defaults = self.get_node_defaults() | {
            "data_dir": self.directory / f"node-{index}",
            "network": self.network_file,
            "positions": 16,
            "listen": f"{self.get_node_ip(index)}:{NODE_PORT}",
            "status_listen": f"127.0.0.1:{8000 + index}",
            "invite": self.token,
            "payout_account": self.account,
        }
        node = ClusterNode(index, defaults | settings, self.directory / f"node-{index}.log")
        self.nodes.append(node)
        node.start()
        return node

    def list_running_nodes(self) -> list[ClusterNode]:
        return [node for node in self.nodes if node.is_running()]

    def wait_until_active(self, nodes: Sequence[ClusterNode] = (), timeout_s: float = 240) -> None:
        nodes = nodes or self.list_running_nodes()

        def is_active(node: ClusterNode) -> bool:
            status = node.get_status()
            return bool(
                status.get("state") == "active"
                and status["syncing_position_count"] == 0
                and status["peer_count"] >= min(len(nodes) - 1, 30)
            )

        wait_until(lambda: all(map(is_active, nodes)), timeout_s, "all nodes are active", 1)

    def create_file(self, size: int) -> Path:
        self.file_count += 1
        return write_random_file(self.directory / f"source-{self.file_count}", size)

    def upload_file(self, size: int) -> Json:
        """Returns the output of `put` for a new file of `size` random bytes."""
        path = self.create_file(size)
        output = self.run_client_command("put", path, "--max-price", 1000)
        path.unlink()
        return output

    def map_holders(self, nodes: Sequence[ClusterNode] = ()) -> dict[str, set[int]]:
        """Maps each address to the indexes of the running nodes that list it."""
        holders: dict[str, set[int]] = {}
        for node in nodes or self.list_running_nodes():
            for address in node.list_chunks():
                holders.setdefault(address, set()).add(node.index)
        return holders

    def wait_for_copies(self, copy_count: int = 7, timeout_s: float = 180) -> set[str]:
        """Returns all addresses once each is on `copy_count` nodes."""
        wait_until(
            lambda: min(map(len, self.map_holders().values())) >= copy_count,
            timeout_s,
            f"every chunk has {copy_count} copies",
            interval_s=0.5,
        )
        return set(self.map_holders())

    def map_members(
        self, addresses: Iterable[str], count: int = GROUP_SIZE
    ) -> dict[str, list[int]]:
        """Maps each address to the indexes of its `count` nearest nodes in distinct subnets."""
        positions = self.fetch_positions()
        members = {}
        for address in addresses:
            target = int(address[:16], 16)
            distances = sorted(
                (min(map(target.__xor__, values)), index)
                for index, values in positions.items()
                if values
            )
            nearest_by_subnet: dict[str, int] = {}
            for _, index in distances:
                nearest_by_subnet.setdefault(self.nodes[index].ip.rpartition(".")[0], index)
            members[address] = list(nearest_by_subnet.values())[:count]
        return members

    def fetch_positions(self) -> dict[int, list[int]]:
        """Maps the index of each running node to its active positions."""
        return {
            node.index: [int(text[:16], 16) for text in node.get_status().get("positions", [])]
            for node in self.list_running_nodes()
        }

    def find_incomplete_groups(self, addresses: Iterable[str]) -> dict[str, tuple[list[int], int]]:
        """Maps each address that a member lacks to those members' indexes and the copy count."""
        members = self.map_members(addresses)
        holders = self.map_holders()
        return {
            address: (sorted(lacking), len(holders.get(address, ())))
            for address, indexes in members.items()
            if (lacking := set(indexes) - holders.get(address, set())) or len(indexes) < GROUP_SIZE
        }
