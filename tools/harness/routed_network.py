"""A public network in which each node and client has a network namespace with no outside route."""

import http.client
import itertools
import json
import os
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.fault_test import log_message
from harness.log_replicas import LogReplicas
from harness.name_server import NameServer
from harness.namespaces import Namespace
from harness.node_process import NodeProcess
from harness.programs import Json, Outcome, build_command, run_json_command, wait_until


class RoutedNode(NodeProcess):
    """A node at 11.`index`.0.2. `router` is its NAT router's namespace, or None."""

    index: int
    address: str
    namespace: Namespace
    outer: Namespace
    router: Namespace | None

    def fetch_page(self, path: str) -> Json:
        connection = http.client.HTTPConnection("127.0.0.1", 7380)
        connection.sock = self.namespace.create_socket()
        try:
            connection.sock.settimeout(8)
            connection.sock.connect(("127.0.0.1", 7380))
            connection.request("GET", path)
            return dict(json.load(connection.getresponse()))
        except (OSError, ValueError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def get_status(self) -> Json:
        return self.fetch_page("/status")

    def list_peers(self) -> list[Json]:
        return list(self.fetch_page("/peers").get("peers", []))

    def list_chunks(self) -> list[str]:
        return list(self.fetch_page("/chunks").get("addresses", []))

    def describe_status(self) -> str:
        status = self.get_status()
        keys = ("state", "reachability", "endpoint", "peer_count", "relay_count", "chunk_count")
        return f"node {self.index}: " + " ".join(
            str(status.get(key)) for key in (*keys, "state_reason")
        )


class RoutedNetwork:
    """A ledger at 11.0.0.1 and a funded client at 11.250.0.2. Nodes 1 to 3 are bootstrap nodes."""

    def __init__(
        self,
        stack: ExitStack,
        directory: Path,
        bootstrap: Sequence[str] | None = None,
        ledger: str = "11.0.0.1:7000",
        **parameters: object,
    ) -> None:
        self.stack, self.directory = stack, directory
        self.nodes: list[RoutedNode] = []
        self.internet = Namespace(stack)
        self.internet.run_script("""
            ip address add 11.0.0.1/32 dev lo; ip route add blackhole default
            nft add table inet faults
            nft 'add chain inet faults forward { type filter hook forward priority 0; }'""")
        self.run_ledger_command(
            *("init", "--endpoint", ledger),
            *(
                f"--bootstrap={host}"
                for host in bootstrap or [f"11.{i}.0.2:7400" for i in (1, 2, 3)]
            ),
            *(f"--param={name}={value}" for name, value in parameters.items()),
        )
        self._replicas = LogReplicas(stack, directory, "11.0.0.1", self.internet.launcher)
        self.start_ledger()
        self.token = self.run_ledger_command("invite", "--uses", 1000)["tokens"][0]
        self.network_file = directory / "network.json"
        self.network_file.write_bytes((directory / "ledger/network.json").read_bytes())
        self.client_namespace = self.internet.add_child("11.250.0")
        addresses = {f"node{index}.example.test": f"11.{index}.0.2" for index in range(1, 10)}
        addresses["ledger.example.test"] = "11.0.0.1"
        self.name_server = NameServer(self.internet, addresses)
        # The client does not depend on name_server.
        hosts = "".join(f"{address} {name}\n" for name, address in addresses.items())
        self.client_launcher = self.build_launcher(
            self.client_namespace, "client", NameServer.RESOLVER_FILES | {"hosts": hosts}
        )
        outcome = self.try_client_command("init", "--network", self.network_file)
        self.account = outcome.require_success()["account"]
        self.run_ledger_command("deposit", self.account, 10**9, "--reference", "test")

    def start_ledger(self) -> None:
        command = (
            "--dir",
            self.directory / "ledger",
            "serve",
            "--listen",
            "[::]:7000",
            *self._replicas.prepare_serve_arguments(),
        )
        with (self.directory / "ledger.log").open("ab") as log:
            self.ledger = self.internet.start_process(
                *build_command("larkspur-ledger", *command), stdout=log, stderr=log
            )

    def run_ledger_command(self, *arguments: object) -> Json:
        if arguments[0] != "init":
            arguments += ("--connect", "11.0.0.1:7000")
        return self.internet.run_program(
            "larkspur-ledger", "--dir", self.directory / "ledger", *arguments
        )

    def try_client_command(self, *arguments: object, home: str = "home") -> Outcome:
        command = build_command("larkspur", "--home", self.directory / home, *arguments)
        return run_json_command([*self.client_launcher, *command])

    def build_launcher(self, namespace: Namespace, name: str, files: dict[str, str]) -> list[str]:
        """Returns a launcher whose process sees `files`, which maps names in /etc to contents."""
        script = ""
        for file_name, content in files.items():
            path = self.directory / f"{name}-{file_name}"
            path.write_text(content)
            script += f"mount --bind {path} /etc/{file_name}; "
        return [*namespace.launcher, "unshare", "--mount", "sh", "-ec", script + 'exec "$@"', "sh"]

    def add_node(
        self,
        is_behind_nat: bool = False,
        files: dict[str, str] | None = None,
        environment: Sequence[str] = (),
        starts: bool = True,
        first_octet: int = 11,
        **settings: object,
    ) -> RoutedNode:
        index = len(self.nodes) + 1
        outer = self.internet.add_child(f"{first_octet}.{index}.0")
        namespace = outer.add_home() if is_behind_nat else outer
        defaults = {
            "data_dir": self.directory / f"node-{index}",
            "network": self.network_file,
            "capacity": "1G",
            "positions": 16,
            "port_mapping": "off",
            "invite": self.token,
            "payout_account": self.account,
        }
        launcher = namespace.launcher
        if files:
            launcher = self.build_launcher(namespace, f"node-{index}", files)
        log_path = self.directory / f"node-{index}.log"
        node = RoutedNode(defaults | settings, log_path, [*launcher, "env", *environment])
        node.index, node.namespace, node.outer = index, namespace, outer
        node.router = outer if is_behind_nat else None
        node.address = f"{first_octet}.{index}.0.2"
        self.stack.enter_context(node)
        self.nodes.append(node)
        if starts:
            node.start()
        return node

    def register_identities(self, count: int) -> tuple[list[Path], ...]:
        """Returns, for each half of the id space, `count` data directories of registered nodes."""
        namespaces = [self.internet.add_child(f"12.{index}.0") for index in range(10)]
        directories: tuple[list[Path], ...] = ([], [])
        for index in itertools.count():
            if min(map(len, directories)) >= count:
                break
            path = self.directory / f"identity-{index}"
            identity = namespaces[index % len(namespaces)].run_program(
                *("larkspur-node", "init", "--config", f"{path}.toml", "--data-dir", path),
                *("--network", self.network_file, "--invite", self.token, "--capacity", "1G"),
                *("--payout-account", self.account, "--positions", 16),
            )
            directories[int(identity["node_id"][0], 16) >> 3].append(path)
        return directories

    def wait_for_convergence(
        self, nodes: Sequence[RoutedNode] = (), timeout_s: float = 180
    ) -> None:
        """Waits until all `nodes` are active and have each other as their peers."""
        nodes = nodes or self.nodes

        def has_converged() -> bool:
            time.sleep(0.5)
            expected = ("active", len(nodes) - 1, "")
            return all(
                (status.get("state"), status.get("peer_count"), status.get("state_reason") or "")
                == expected
                for status in map(RoutedNode.get_status, nodes)
            )

        wait_until(has_converged, timeout_s, "all nodes are active with complete tables")

    def log_statuses(self, nodes: Sequence[RoutedNode] = ()) -> None:
        for node in nodes or self.nodes:
            if node.is_running():
                log_message(node.describe_status())

    def add_fault_rule(self, rule: str) -> None:
        self.internet.run_script(f"nft 'add rule inet faults forward {rule}'")

    def clear_fault_rules(self) -> None:
        self.internet.run_script("nft flush chain inet faults forward")

    def upload_file(self, name: str, size: int) -> tuple[str, bytes]:
        """Returns the link and the content."""
        content = os.urandom(size)
        (self.directory / name).write_bytes(content)
        outcome = self.try_client_command("put", self.directory / name)
        return outcome.require_success()["link"], content

    def try_download(self, link: str, content: bytes, has_home: bool = True) -> str | None:
        """Returns None if `get` restores `content`, and otherwise the error."""
        path = self.directory / f"copy-{time.monotonic_ns()}"
        if has_home:
            outcome = self.try_client_command("get", link, path)
        else:
            arguments = ("get", link, path, "--network", self.network_file)
            outcome = self.try_client_command(*arguments, home=f"{path.name}-home")
        if outcome.exit_status != 0:
            return str(outcome.output.get("error") or outcome.stderr)
        is_equal = path.read_bytes() == content
        path.unlink()
        return None if is_equal else "wrong bytes"
