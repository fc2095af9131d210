"""The plan: every process and action of a run, with all random choices made."""

import hashlib
import json
from dataclasses import asdict, dataclass
from typing import Any

from testbed.scenario import Behavior, Reachability, Scenario

LEDGER = "ledger"
NETWORK = "network"
HOLDERS = "holders"
STORED_BYTES_PER_BYTE = 8.5
ID_PREFIX_LENGTH = 16
"""The hexadecimal digits of a node id that identify an eviction's subject in the record."""


def is_in_sample(address: str, address_fraction: float) -> bool:
    return int(address[:8], 16) < address_fraction * 2**32


@dataclass(frozen=True)
class Link:
    up_mbit: float
    down_mbit: float
    latency_ms: float
    jitter_ms: float
    loss_percent: float
    queue_ms: float
    nat_entry_count: int | None = None
    fair_queueing: bool = False


@dataclass(frozen=True)
class Endpoint:
    address: str
    port: int

    def __str__(self) -> str:
        return f"{self.address}:{self.port}"


@dataclass(frozen=True)
class LedgerPlan:
    host: int
    listen: Endpoint
    link: Link
    secret_key: str


@dataclass(frozen=True)
class NodePlan:
    name: str
    class_name: str
    host: int
    listen: Endpoint
    advertise: Endpoint
    status_port: int
    reachability: Reachability
    link: Link
    capacity: int
    position_count: int | None
    """None is the network's `position_count`."""
    behavior: Behavior | None
    is_bootstrap: bool
    start_s: float
    records_peer_table: bool
    secret_key: str
    """The Ed25519 seed of the node's first identity, in hexadecimal."""


@dataclass(frozen=True)
class Upload:
    name: str
    size: int
    file_count: int
    stream: bool
    content_key: str


@dataclass(frozen=True)
class Read:
    at_s: float
    upload: str
    offset: int = 0
    length: int | None = None
    """None reads the whole upload."""
    verify: bool = False
    """Runs `verify`, which reports the group that each chunk's lookup returned."""


@dataclass(frozen=True)
class ClientPlan:
    name: str
    class_name: str
    host: int
    address: str
    link: Link
    start_s: float = 0
    balance: int = 0
    attempt_count: int = 1
    cold: bool = False
    padded_record_count: int = 0
    secret: str | None = None
    """An uploader's, in hexadecimal. With it, another host finds the links in the catalog."""
    uploads: tuple[Upload, ...] = ()
    repeat_at_s: tuple[float, ...] = ()
    """When the uploads are saved again, each time from a home that has only the secret."""
    reads: tuple[Read, ...] = ()
    max_price: int | None = None
    concurrent_source_mbit: float | None = None
    """If set, another home with the secret saves each stream too, and reads it at this rate."""
    bwlimit_mbit: float | None = None
    probes_round_trips: bool = False
    verifies_source: bool = False
    uses_queue: bool = False


@dataclass(frozen=True)
class Action:
    """A call of the method `operation`, with `arguments`, on the runner's object for `target`."""

    at_s: float
    target: str
    operation: str
    arguments: dict[str, Any]
    fault_index: int | None = None


@dataclass(frozen=True)
class Plan:
    scenario: Scenario
    hosts: tuple[str, ...]
    """Empty for a run on one machine, which has a shaper and an address for each process."""
    ledger: LedgerPlan
    nodes: tuple[NodePlan, ...]
    clients: tuple[ClientPlan, ...]
    verifiers: tuple[ClientPlan, ...]
    actions: tuple[Action, ...]
    omitted_fault_indexes: tuple[int, ...]

    @property
    def is_shaped(self) -> bool:
        return not self.hosts

    def estimate_store_bytes(self, host: int) -> int:
        """Returns what the nodes of `host` store once all uploads are saved, at the mean share."""
        upload_bytes = sum(upload.size for client in self.clients for upload in client.uploads)
        share = round(STORED_BYTES_PER_BYTE * upload_bytes / len(self.nodes))
        return sum(min(share, node.capacity) for node in self.nodes if node.host == host)

    def compute_digest(self) -> str:
        return hashlib.sha256(repr(self).encode()).hexdigest()

    def format_json(self) -> str:
        return json.dumps(asdict(self))
