"""A Cluster with a public network's parameters, each host in its own /24, and a packet filter."""

import itertools
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import NODE_PORT, Cluster
from harness.cluster_node import ClusterNode
from harness.devnet import Client
from harness.footage import write_random_file
from harness.programs import Outcome, wait_until

FIREWALL = f"""
table inet faults {{
  set undialable {{ type ipv4_addr; }}
  set cut {{ type ipv4_addr . ipv4_addr; }}
  chain input {{
    type filter hook input priority 0;
    ip saddr . ip daddr @cut drop
    ip daddr . ip saddr @cut drop
    ip daddr @undialable tcp dport {NODE_PORT} tcp flags & (syn | ack) == syn drop
  }}
}}"""


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)


@dataclass(frozen=True)
class BoundClient(Client):
    ip: str

    def build_command(self, *arguments: object) -> list[str]:
        return super().build_command("--bind-address", self.ip, *arguments)


class FirewalledCluster(Cluster):
    ledger_ip = "10.77.0.1"
    init_arguments = ()

    def __init__(
        self, directory: Path, serve_arguments: Sequence[str] = (), **parameters: object
    ) -> None:
        subprocess.run(["ip", "address", "add", f"{self.ledger_ip}/16", "dev", "lo"], check=True)
        run_nft(FIREWALL)
        self._client_count = 0
        self._positions: dict[int, list[int]] = {}
        super().__init__(directory, serve_arguments, **parameters)

    def get_node_ip(self, index: int) -> str:
        return f"10.77.{index + 1}.1"

    def get_node_defaults(self) -> dict[str, object]:
        return {"capacity": "20G", "port_mapping": "off"}

    def create_client(self, name: str) -> BoundClient:
        client = BoundClient(self.directory / name, f"10.77.{200 + self._client_count}.1")
        self._client_count += 1
        account = client.run_command("init", "--network", self.network_file)["account"]
        self.run_ledger_command("deposit", account, 10**9, "--reference", name)
        return client

    def wait_until_active(self, nodes: Sequence[ClusterNode] = (), timeout_s: float = 400) -> None:
        def are_all_active() -> bool:
            return all(node.get_status().get("state") == "active" for node in nodes or self.nodes)

        wait_until(are_all_active, timeout_s, "all nodes are active", 0.5)
        self.fetch_positions()

    def fetch_positions(self) -> dict[int, list[int]]:
        """A node keeps the most positions that it was seen with, also while it is cut off."""
        for index, positions in super().fetch_positions().items():
            self._positions[index] = max(self._positions.get(index, []), positions, key=len)
        return self._positions

    def block_inbound_dials(self, index: int) -> None:
        run_nft(f"add element inet faults undialable {{ {self.get_node_ip(index)} }}")

    def set_partition(self, first_ips: Sequence[str], second_ips: Sequence[str]) -> None:
        """Drops all packets between the two sides, and no others."""
        pairs = itertools.product(set(first_ips), set(second_ips))
        rules = [f"add element inet faults cut {{ {a} . {b} }}" for a, b in pairs]
        run_nft("\n".join(["flush set inet faults cut", *rules]))


def count_misplaced_chunks(cluster: Cluster, client: Client, upload: Outcome) -> tuple[int, int]:
    """Returns how many chunks of `upload` lack 3 receipts of their close group, and of how many."""
    chunks = []
    if "link" in upload.output:
        chunks = client.run_command("receipts", upload.output["link"])["chunks"]
    node_ids = [node.get_status()["node_id"] for node in cluster.nodes]
    outside_count = 0
    for chunk in chunks:
        (indexes,) = cluster.map_members([chunk["address"]]).values()
        member_ids = {node_ids[index] for index in indexes}
        outside_count += sum(receipt["node_id"] in member_ids for receipt in chunk["receipts"]) < 3
    return outside_count, len(chunks)


def start_cluster_with_file(
    directory: Path, size: int
) -> tuple[FirewalledCluster, BoundClient, str]:
    """Returns five nodes that all store a file of `size` bytes, its client and its link."""
    cluster = FirewalledCluster(directory)
    for _ in range(5):
        cluster.add_node()
    client = cluster.create_client("client")
    cluster.wait_until_active()
    link = client.run_command("put", write_random_file(directory / "source", size))["link"]
    cluster.wait_for_copies(5, 60)
    return cluster, client, link
