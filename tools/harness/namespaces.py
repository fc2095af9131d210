"""An internet with homes behind real NAT routers, in network namespaces with no outside route.

miniupnpd refuses reserved external addresses, so the isolated internet uses 11.0.0.0/8.
"""

import ctypes
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any
from unittest import SkipTest

from harness.delay_line import open_tunnel, start_delay_line
from harness.log_replicas import LogReplicas
from harness.node_process import NodeProcess
from harness.programs import Json, build_command, run_json_command

LAN_ADDRESS = "192.168.7.2"
CLONE_NEWNET = 0x40000000


@contextmanager
def _run_process(command: Sequence[object], **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([str(word) for word in command], **options) as process:
        try:
            yield process
        finally:
            process.kill()


class Namespace:
    """A network namespace. It and its processes live until `stack` is closed."""

    def __init__(self, stack: ExitStack) -> None:
        command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo ready && exec cat"]
        holder = stack.enter_context(
            _run_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        if not holder.stdout or not holder.stdout.readline():
            raise SkipTest("creating a network namespace needs root")
        self.stack = stack
        self.pid = holder.pid
        self.launcher = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]

    def run_script(self, script: str) -> str:
        return subprocess.check_output([*self.launcher, "sh", "-ec", script], text=True)

    def run_program(self, program: str, *arguments: object) -> Json:
        command = [*self.launcher, *build_command(program, *arguments)]
        return run_json_command(command).require_success()

    def start_process(self, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        return self.stack.enter_context(_run_process([*self.launcher, *command], **options))

    def create_socket(self, kind: int = socket.SOCK_STREAM) -> socket.socket:
        """Returns an IPv4 socket that belongs to this namespace."""
        with self._enter_namespace():
            return socket.socket(socket.AF_INET, kind)

    @contextmanager
    def _enter_namespace(self) -> Iterator[None]:
        libc = ctypes.CDLL(None, use_errno=True)
        with (
            Path("/proc/thread-self/ns/net").open() as original,
            Path(f"/proc/{self.pid}/ns/net").open() as target,
        ):
            if libc.setns(target.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "setns failed")
            try:
                yield
            finally:
                libc.setns(original.fileno(), CLONE_NEWNET)

    def add_child(self, subnet: str, delay_s: float = 0) -> "Namespace":
        """Returns a namespace at `subnet`.2, whose interface `wan` has this one as its gateway.

        `delay_s` applies to each direction.
        """
        child = Namespace(self.stack)
        device = f"lan{subnet}"
        if delay_s:
            with self._enter_namespace():
                gateway_end = open_tunnel(self.stack, device)
            with child._enter_namespace():
                start_delay_line(self.stack, gateway_end, open_tunnel(self.stack, "wan"), delay_s)
        else:
            self.run_script(f"ip link add {device} type veth peer name wan netns {child.pid}")
        self.run_script(f"""
            ip address add {subnet}.1/24 dev {device}; ip link set {device} up
            sysctl -qw net.ipv4.ip_forward=1""")
        child.run_script(f"""
            ip address add {subnet}.2/24 dev wan; ip link set wan up
            ip route add default via {subnet}.1""")
        return child

    def add_home(
        self, translation: str = "masquerade", verdict: str = "drop", subnet: str = "192.168.7"
    ) -> "Namespace":
        """Makes this a NAT router, whose `verdict` applies to new inbound connections."""
        rules = f"""
            table inet filter {{
              chain input {{
                type filter hook input priority 0; iifname wan ct state new {verdict}
              }}
              chain prerouting {{ type nat hook prerouting priority -100; }}
              chain postrouting {{
                type nat hook postrouting priority 100; oifname wan {translation}
              }}
            }}"""
        self.run_script(f"echo '{rules}' | nft -f -")
        return self.add_child(subnet)

    def forward_node_port(self) -> None:
        rule = f"iifname wan tcp dport 7400 dnat ip to {LAN_ADDRESS}"
        self.run_script(f"nft add rule inet filter prerouting {rule}")


class PublicNetwork:
    """A ledger and nodes in subnets of their own, with the parameters of a public network."""

    def __init__(
        self,
        stack: ExitStack,
        directory: Path,
        node_settings: Json | None = None,
        **parameters: object,
    ) -> None:
        self.directory = directory
        self.internet = Namespace(stack)
        self.internet.run_script("ip address add 11.0.0.1/16 dev lo")
        self.run_ledger_command(
            *("init", "--endpoint", "11.0.0.1:7000"),
            *(f"--bootstrap=11.0.{index}.1:7400" for index in (1, 2, 3)),
            *(f"--param={name}={value}" for name, value in parameters.items()),
        )
        replicas = LogReplicas(stack, directory, "11.0.0.1", self.internet.launcher)
        serve = ("serve", "--listen", "11.0.0.1:7000", "--audit-interval", "0.1s")
        self.internet.start_process(
            *build_command("larkspur-ledger", "--dir", directory / "ledger", *serve),
            *replicas.prepare_serve_arguments(),
        )
        self.token = self.run_ledger_command("invite", "--uses", 1000)["tokens"][0]
        self.network_file = directory / "ledger/network.json"
        identity = self.run_client_command(self.internet, "init", "--network", self.network_file)
        self.account = identity["account"]
        self.run_ledger_command("deposit", self.account, 10**9, "--reference", "test")

        self.nodes = [
            self.start_node(
                self.internet,
                f"node-{index}",
                listen=f"11.0.{index}.1:7400",
                **(node_settings or {}),
            )
            for index in range(1, 6)
        ]
        for node in self.nodes:
            node.wait_for_state("active")

    def run_ledger_command(self, *arguments: object) -> Json:
        directory = self.directory / "ledger"
        return self.internet.run_program("larkspur-ledger", "--dir", directory, *arguments)

    def run_client_command(self, namespace: Namespace, *arguments: object) -> Json:
        return namespace.run_program("larkspur", "--home", self.directory / "home", *arguments)

    def start_node(self, namespace: Namespace, name: str, **settings: object) -> NodeProcess:
        defaults = {
            "data_dir": self.directory / name,
            "network": self.network_file,
            "capacity": "1G",
            "listen": "0.0.0.0:7400",
            "invite": self.token,
            "payout_account": self.account,
        }
        node = NodeProcess(defaults | settings, self.directory / f"{name}.log", namespace.launcher)
        node.start()
        return namespace.stack.enter_context(node)
