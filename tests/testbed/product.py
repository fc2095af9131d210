"""All that the test bed knows about the product: command lines, and a few file names."""

import base64
import hashlib
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from testbed.plan import Endpoint, NodePlan, Read

TEMPORARY_FAILURE_STATUS = 75
NETWORK_FILE_NAME = "network.json"
LEDGER_DATABASE_NAME = "ledger.sqlite"
CLIENT_DATABASE_NAME = "state.sqlite"
SAVED_CHUNKS_QUERY = (
    "SELECT rowid, size, lower(hex(address)) AS address, price, hex(proof) AS proof,"
    " hex(quotes) AS quotes, hex(receipts) AS receipts"
    " FROM saved_chunks WHERE rowid > ? ORDER BY rowid"
)
LEDGER_KEY_FILE_NAME = "ledger.key"
SECRET_FILE_NAME = "secret.key"
IDENTITY_FILE_NAME = "identity.json"
EVICTION_PATTERN = re.compile(rb"evicting peer ([0-9a-f]{64}) at \S+(?: reason=(\w+))?")
RECOVERY_KEY_PREFIX = "LARKSPUR-SECRET-1"
SEGMENT_FILE_PATTERN = "**/*.segment"

Command = list[str]


def format_recovery_key(secret: bytes) -> str:
    checksum = hashlib.sha256(RECOVERY_KEY_PREFIX.encode() + secret).digest()[:4]
    return RECOVERY_KEY_PREFIX + base64.urlsafe_b64encode(secret + checksum).decode()


def _format_bwlimit(rate_mbit: float | None) -> Command:
    return ["--bwlimit", str(round(rate_mbit * 1e6 / 8))] if rate_mbit else []


def format_rate_limits(up_mbit: float, down_mbit: float) -> Command:
    up_rate, down_rate = (round(mbit * 1e6 / 8 / 1024) for mbit in (up_mbit, down_mbit))
    return ["--upload-limit", f"{up_rate}K", "--download-limit", f"{down_rate}K"]


def _build_command(*words: object) -> Command:
    return [str(word) for word in words]


@dataclass(frozen=True)
class LedgerCommands:
    programs: Path
    directory: Path

    def init(
        self, endpoint: Endpoint, bootstrap: Sequence[Endpoint], parameters: Mapping[str, object]
    ) -> Command:
        words = [word for item in bootstrap for word in ("--bootstrap", item)]
        for name, value in parameters.items():
            words += ["--param", f"{name}={value}"]
        return self._build("init", "--endpoint", endpoint, *words, "--test-network")

    def serve(self, listen: Endpoint, replicas: Sequence[Endpoint]) -> Command:
        database = f"sqlite:{self.directory / LEDGER_DATABASE_NAME}"
        words = [word for item in replicas for word in ("--replica", item)]
        return self._build("serve", "--listen", listen, "--database", database, *words)

    def invite(self, count: int, use_count: int) -> Command:
        return self._build("invite", "--count", count, "--uses", use_count, "--json")

    def deposit(self, account: str, amount: int, reference: str) -> Command:
        return self._build("deposit", account, amount, "--reference", reference, "--json")

    def revoke_node(self, node_id: str) -> Command:
        return self._build("revoke-node", node_id, "--force", "--json")

    def check(self) -> Command:
        return self._build("check", "--json")

    def _build(self, *words: object) -> Command:
        return _build_command(self.programs / "larkspur-ledger", *words, "--dir", self.directory)


@dataclass(frozen=True)
class NodeCommands:
    programs: Path
    network_file: Path
    invitations: list[str]
    """One for each identity that a node has in turn."""
    payout_account: str

    def serve(self, node: NodePlan, data_directory: Path, identity_index: int) -> Command:
        program = "larkspur-node-dishonest" if node.behavior else "larkspur-node"
        return _build_command(
            self.programs / program,
            *("--data-dir", data_directory, "--network", self.network_file),
            *("--listen", node.listen, "--advertise", node.advertise),
            *("--status-listen", f"127.0.0.1:{node.status_port}", "--capacity", node.capacity),
            *("--invite", self.invitations[identity_index]),
            *("--payout-account", self.payout_account),
            *(("--positions", node.position_count) if node.position_count else ()),
            *(("--behavior", node.behavior) if node.behavior else ()),
        )


@dataclass(frozen=True)
class ClientCommands:
    programs: Path
    home: Path
    bind_address: str
    nat_entry_count: int | None
    max_price: int | None
    bwlimit_mbit: float | None

    def init(self, network_file: Path, recovery_key_file: Path | None = None) -> Command:
        recovery = ("--recovery-key", recovery_key_file) if recovery_key_file else ()
        return self._build("init", "--network", network_file, *recovery, "--json")

    def list_catalog(self) -> Command:
        return self._build("ls", "--json")

    def put(self, source: Path | int, name: str, uplink_mbit: float | None) -> Command:
        """`source` is a path, or the size of standard input."""
        words = (source,) if isinstance(source, Path) else ("-", "--size", source)
        limit = _format_bwlimit(self.bwlimit_mbit or uplink_mbit)
        cap = ("--max-price", self.max_price) if self.max_price else ()
        return self._build("put", *words, "--name", name, *limit, *cap, "--json")

    def queue(self, *words: object) -> Command:
        return self._build("queue", *words, "--json")

    def daemon(self, *words: object) -> Command:
        return self._build("daemon", *words, "--json")

    def get(self, link: str, output_path: Path) -> Command:
        return self._build("get", link, output_path, *_format_bwlimit(self.bwlimit_mbit), "--json")

    def cat(self, link: str, read: Read) -> Command:
        bounds = () if read.length is None else ("--offset", read.offset, "--length", read.length)
        return self._build("cat", link, *bounds, *_format_bwlimit(self.bwlimit_mbit))

    def verify(self, link: str) -> Command:
        return self._build("verify", link, "--json")

    def receipts(self, link: str) -> Command:
        return self._build("receipts", link, "--json")

    def wallet(self, report: str) -> Command:
        return self._build("wallet", report, "--json")

    def _build(self, *words: object) -> Command:
        options = ("--home", self.home, "--bind-address", self.bind_address, "--progress", "json")
        limit = ("--nat-entries", self.nat_entry_count) if self.nat_entry_count else ()
        return _build_command(self.programs / "larkspur", *options, *limit, *words)
