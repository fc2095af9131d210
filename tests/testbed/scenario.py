"""The scenario file. docs/testing/testbed.md describes each key."""

import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from testbed.errors import ScenarioError
from testbed.schema import Interval, Size, parse_dataclass

Reachability = Literal["dialable", "drop", "reject", "nat", "wrong-address"]
Direction = Literal["both", "inbound", "outbound"]
Behavior = Literal[
    "wrong-bytes",
    "receipt-without-storing",
    "extreme-quotes",
    "withheld-quotes",
    "refused-quotes",
    "withheld-forwards",
    "false-neighbors",
    "endless-busy",
    "trickled-bytes",
    "silence",
]
FaultKind = Literal[
    "kill",
    "kill-holders",
    "terminate",
    "pause",
    "power-loss",
    "partition",
    "change-address",
    "change-link",
    "change-reachability",
    "revoke",
    "disk-full",
    "disk-slow",
    "disk-failing",
    "corrupt-replicas",
    "clock-skew",
    "client-crash",
    "client-pause",
    "ledger-crash",
]

ZERO = Interval(0, 0)
DEFAULT_CAPACITY = Size(100 << 30)
DEFAULT_NODE_START_S = Interval(0, 10)
DEFAULT_RANGE_SIZE = Size(1 << 20)
DEFAULT_CLOCK_OFFSET_S = Interval(-7200, 7200)
EXPECTED_REPAIR_S = 120


@dataclass(frozen=True)
class NetworkSettings:
    mtu: int = 9000
    congestion_control: str = "bbr"
    shaper_thread_count: int = 16
    shape_hosts: bool = False
    nat_timeout_s: int = 120
    undialable_fraction: float = 1 / 3
    bootstrap_count: int = 3
    ledger_link: str = "datacenter"
    subnet_count: int | None = None

    def __post_init__(self) -> None:
        if self.subnet_count is not None and not 1 <= self.subnet_count <= 256:
            raise ValueError(f"subnet_count is {self.subnet_count}, expected 1 to 256")


@dataclass(frozen=True)
class Dilation:
    max_factor: float
    min_factor: float = 1

    def __post_init__(self) -> None:
        if not 1 <= self.min_factor <= self.max_factor:
            raise ValueError(f"min_factor is {self.min_factor}, expected 1 to {self.max_factor}")


@dataclass(frozen=True)
class Sampling:
    status_interval_s: float = 5
    inventory_interval_s: float = 15
    peer_table_fraction: float = 1
    address_fraction: float = 1
    copy_ledger: bool = True


@dataclass(frozen=True)
class FinalReads:
    link: str = "client-1000"
    concurrency: int = 4
    timeout_s: float = 120
    max_upload_count: int | None = None
    max_range_size: Size | None = None


@dataclass(frozen=True)
class LinkClass:
    up_mbit: Interval
    down_mbit: Interval
    latency_ms: Interval
    jitter_ms: Interval = ZERO
    loss_percent: Interval = ZERO
    queue_ms: float = 100
    nat_entry_count: int | None = None
    fair_queueing: bool = False


@dataclass(frozen=True)
class NodeClass:
    name: str
    count: int
    links: tuple[str, ...]
    capacity: Size = DEFAULT_CAPACITY
    start_s: Interval = DEFAULT_NODE_START_S
    behavior: Behavior | None = None
    position_count: int | None = None
    reachability: Reachability | None = None
    is_log_replica: bool = False


@dataclass(frozen=True)
class ClientClass:
    name: str
    count: int
    link: str
    start_s: Interval
    size: Size
    upload_count: int = 1
    file_count: int = 1
    stream: bool = False
    attempt_count: int = 5
    balance: int = 10**15
    fetch_at_s: tuple[float, ...] = ()
    cat_at_s: tuple[float, ...] = ()
    verify_at_s: tuple[float, ...] = ()
    repeat_at_s: tuple[float, ...] = ()
    max_price: int | None = None
    concurrent_source_mbit: float | None = None
    bwlimit_mbit: float | None = None
    cold: bool = False
    verify_source: bool = False
    queue: bool = False
    probe_round_trips: bool = False
    start_step_s: float = 0
    dedicated_host: bool = False

    def __post_init__(self) -> None:
        if self.concurrent_source_mbit and not self.stream:
            raise ValueError("concurrent_source_mbit needs stream")
        if self.queue and self.stream:
            raise ValueError("the queue cannot save a stream")
        if self.cat_at_s and self.file_count > 1:
            raise ValueError("cat_at_s needs a file_count of 1")
        if self.file_count < 1 or (self.stream and self.file_count > 1):
            raise ValueError("file_count must be at least 1, and exactly 1 with stream")


@dataclass(frozen=True)
class ReaderClass:
    name: str
    count: int
    link: str
    source: str
    start_s: float
    end_s: float
    mean_interval_s: float | None = None
    """None reads the source's first upload once, through `cat`."""
    zipf_exponent: float = 1
    range_fraction: float = 0.8
    range_size: Size = DEFAULT_RANGE_SIZE
    cold: bool = False
    padded_record_count: int = 0

    def __post_init__(self) -> None:
        if self.mean_interval_s == 0:
            raise ValueError("mean_interval_s must be positive")


@dataclass(frozen=True)
class Fault:
    kind: FaultKind
    at_s: float
    spread_s: float = 0
    duration_s: float | None = None
    recovery_spread_s: float = 0
    count: int = 1
    fraction: float | None = None
    dialable_count: int | None = None
    """Hits this many dialable nodes, and the same share of the relayed ones."""
    target_class: str | None = None
    include_bootstrap: bool = False
    include_undialable: bool = False
    whole_hosts: bool = False
    silent: bool = False
    disk: Literal["intact", "old", "empty", "empty-store"] = "intact"
    backup_age_s: float = 60
    stall_s: float = 2
    direction: Direction = "both"
    link: str | None = None
    rate_limits: tuple[str, ...] = ()
    reachability: Literal["dialable", "drop", "reject", "nat"] = "drop"
    delay_ms: int = 500
    fail_reads: bool = False
    corruption_count: int = 3
    offset_s: Interval = DEFAULT_CLOCK_OFFSET_S
    lose_home: bool = False

    def __post_init__(self) -> None:
        if self.kind == "change-link" and self.link is None:
            raise ValueError("kind 'change-link' needs link")
        if self.kind == "kill-holders" and self.target_class is None:
            raise ValueError("kind 'kill-holders' needs target_class")
        if self.silent and (self.kind, self.whole_hosts, self.duration_s) != ("kill", True, None):
            raise ValueError("silent needs kind 'kill', whole_hosts, and no duration_s")
        if self.disk == "old" and self.backup_age_s >= self.at_s:
            raise ValueError(f"backup_age_s {self.backup_age_s} must be less than at_s {self.at_s}")


@dataclass(frozen=True)
class Scenario:
    version: Literal[1]
    seed: int
    duration_s: float
    links: Mapping[str, LinkClass]
    nodes: tuple[NodeClass, ...]
    clients: tuple[ClientClass, ...] = ()
    readers: tuple[ReaderClass, ...] = ()
    faults: tuple[Fault, ...] = ()
    parameters: Mapping[str, object] = field(default_factory=dict)
    required_checks: tuple[str, ...] = ()
    stop_when_idle: bool = False
    wait_for_join: bool = False
    expected_repair_s: float | None = None
    network: NetworkSettings = NetworkSettings()
    dilation: Dilation | None = None
    sampling: Sampling = Sampling()
    final_reads: FinalReads = FinalReads()

    @property
    def allows_relayed_nodes(self) -> bool:
        return self.parameters.get("relayed_nodes") != "off"

    def __post_init__(self) -> None:
        if self.dilation and any(fault.kind == "clock-skew" for fault in self.faults):
            raise ValueError("dilation and the fault 'clock-skew' both replace the clocks")
        # Such a node would derive its position count from the size of this machine's disk.
        has_subnets = self.parameters.get("failure_domain") == "subnet"
        if has_subnets and not all(node_class.position_count for node_class in self.nodes):
            raise ValueError("failure_domain 'subnet' needs position_count in each node class")


def load_scenario(path: Path, overrides: Sequence[str] = ()) -> Scenario:
    """Reads `path` over the files in its `include` list. An override is a line of TOML."""
    table = read_table(path)
    for override in overrides:
        table = _merge_tables(table, _parse_toml(override, f"override {override!r}"))
    return parse_dataclass(Scenario, table, path.stem)


def read_table(path: Path) -> dict[str, Any]:
    table = _parse_toml(path.read_text(encoding="utf-8-sig"), str(path))
    for name in reversed(table.pop("include", [])):
        included = read_table(path.parent / name)
        checks = [*included.get("required_checks", ()), *table.get("required_checks", ())]
        table = _merge_tables(included, table) | {"required_checks": checks}
    return table


def _parse_toml(text: str, origin: str) -> dict[str, Any]:
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        raise ScenarioError(f"{origin}: {error}") from error


def _merge_tables(base: dict[str, Any], update: dict[str, Any]) -> dict[str, Any]:
    merged = dict(base)
    for key, value in update.items():
        is_nested = isinstance(value, dict) and isinstance(base.get(key), dict)
        merged[key] = _merge_tables(base[key], value) if is_nested else value
    return merged
