"""A LedgerNetwork with the faults and observations that fault tests share."""

import contextlib
import json
import os
import shutil
import sqlite3
import subprocess
import tempfile
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any

from harness.devnet import Client, list_stored_addresses
from harness.footage import write_random_file
from harness.ledger import LEDGER_PORT, NODE_PORT, STATUS_PORT, LedgerNetwork
from harness.ledger_proxy import LedgerProxy
from harness.programs import Outcome, wait_until
from harness.selected_chunks import find_anchor_name

BALANCE = 10**9


class FaultNetwork(LedgerNetwork):
    def __init__(
        self,
        directory: Path,
        stack: ExitStack,
        addresses: list[str] | None = None,
        /,
        **parameters: object,
    ) -> None:
        super().__init__(directory, stack, 1, parameters, addresses=addresses)
        self._stderr_files: dict[int, IO[bytes]] = {}

    def start_proxied_ledger(self, *arguments: object) -> None:
        host, port = self.endpoints[0].split(":")[0], LEDGER_PORT + 10
        self.proxy = LedgerProxy((host, LEDGER_PORT), (host, port))
        command = ("serve", "--dir", self.ledger_directory, "--listen", f"{host}:{port}")
        arguments += self._prepare_replica_arguments()
        self.ledgers = [self._start_daemon("ledger", "larkspur-ledger", *command, *arguments)]
        self.run_command("invitations")

    def add_custom_nodes(self, argument_lists: Sequence[Sequence[object]]) -> None:
        """Starts one node for each list of arguments, and waits until all are active."""
        account = self.create_client(f"operator{len(self.nodes)}").get_account()
        token = self.run_command("invite", "--uses", len(argument_lists))["tokens"][0]
        for arguments in argument_lists:
            index = len(self.nodes)
            address = self._node_addresses[index]
            program = "larkspur-node-dishonest" if "--behavior" in arguments else "larkspur-node"
            capacity = () if "--capacity" in arguments else ("--capacity", "1T")
            node = self._start_daemon(
                *(f"node{index}", program, "--data-dir", self.get_data_directory(index)),
                *("--network", self.network_file, "--listen", f"{address}:{NODE_PORT}"),
                *("--status-listen", f"{address}:{STATUS_PORT}", *capacity),
                *("--invite", token, "--payout-account", account, *arguments),
            )
            self.nodes.append(node)
        wait_for_active_nodes(self, 180)

    def stop_nodes(self, indexes: Iterable[int] | None = None) -> None:
        for index in range(len(self.nodes)) if indexes is None else indexes:
            self.nodes[index].kill()

    def start_nodes(self, indexes: Iterable[int] | None = None) -> None:
        for index in range(len(self.nodes)) if indexes is None else indexes:
            self.nodes[index].start()
        self.wait_for_nodes()

    def wait_for_nodes(self) -> None:
        min_peer_count = min(len(self.nodes) - 1, 20)

        def is_ready(index: int) -> bool:
            return self._is_active(index) and (
                self.fetch_node_status(index)["peer_count"] >= min_peer_count
            )

        wait_until(lambda: all(map(is_ready, range(len(self.nodes)))), 180, "all nodes are active")

    def set_min_free_space(self, size: str) -> None:
        """Restarts the nodes one at a time. With a huge `size`, they store nothing more."""
        for node in self.nodes:
            node.stop()
            if "--min-free-space" in node.command:
                del node.command[-2:]
            node.command += ["--min-free-space", size]
            node.start()
            self.wait_for_nodes()

    def set_fullness(self, index: int, fullness: float) -> None:
        """Restarts a node with the capacity of which its owed bytes are the share `fullness`."""
        capacity = int(self.fetch_node_status(index)["owed_bytes"] / fullness)
        node = self.nodes[index]
        node.stop()
        node.command[node.command.index("--capacity") + 1] = str(capacity)
        node.start()
        wait_until(lambda: self._is_active(index), 120, f"node {index} is active")

    def list_chunks(self, index: int) -> set[str]:
        return set(list_stored_addresses(self.get_status_url(index)))

    def query_database(self, statement: str, *parameters: object) -> list[Any]:
        uri = f"file:{self.ledger_directory / 'ledger.sqlite'}?mode=ro"
        with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=30)) as connection:
            return connection.execute(statement, parameters).fetchall()

    def count_payments(self) -> int:
        return int(self.query_database("SELECT count(*) FROM payments")[0][0])

    def create_backup(self) -> Path:
        self.run_command("backup", self.directory / "backup")
        return self.directory / "backup"

    def copy_recovery_kit(self, client: Client) -> Path:
        return Path(shutil.copy(client.home / "recovery-kit.txt", self.directory / "kit"))

    def recover_client(self, name: str, kit: Path) -> tuple[Client, Outcome]:
        client = Client(self.directory / name)
        outcome = client.try_command("init", "--network", self.network_file, "--recovery-key", kit)
        return client, outcome

    def write_small_chunks(self, name: str, chunk_count: int, size: int = 256) -> Path:
        """Writes a tree of `chunk_count` data chunks of `size` bytes."""
        for index in range(chunk_count):
            write_random_file(self.directory / f"{name}/{index:06}/{find_anchor_name(size)}", size)
        return self.directory / name

    def start_command(
        self, client: Client, *arguments: object, **options: Any
    ) -> subprocess.Popen[bytes]:
        """Starts a client command with --json. `wait_for_outcome` returns its result."""
        stderr_file = self._stack.enter_context(tempfile.TemporaryFile(dir=self.directory))  # noqa: SIM115
        command = client.build_command(*arguments, "--json")
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=stderr_file, **options)
        self._stderr_files[process.pid] = stderr_file
        self._stack.callback(process.kill)
        return process

    def read_stderr(self, process: subprocess.Popen[bytes]) -> bytes:
        descriptor = self._stderr_files[process.pid].fileno()
        return os.pread(descriptor, os.fstat(descriptor).st_size, 0)

    def wait_for_outcome(self, process: subprocess.Popen[bytes], timeout_s: float = 300) -> Outcome:
        output, _ = process.communicate(timeout=timeout_s)
        stderr = self.read_stderr(process).decode(errors="replace")
        return Outcome(process.returncode, json.loads(output or "{}"), stderr)


def start_network(
    stack: ExitStack,
    directory: Path,
    node_count: int = 7,
    serve_arguments: tuple[object, ...] = (),
    replica_node_count: int = 0,
    **parameters: object,
) -> FaultNetwork:
    network = FaultNetwork(directory, stack, **parameters)
    network.replica_node_count = replica_node_count
    network.start_ledgers(*serve_arguments)
    if node_count:
        network.add_nodes(node_count, "--positions", 16)
        network.wait_for_nodes()
    return network


def wait_for_active_nodes(network: LedgerNetwork, timeout_s: float = 240) -> None:
    indexes = range(len(network.nodes))
    wait_until(lambda: all(map(network._is_active, indexes)), timeout_s, "the nodes are active")
