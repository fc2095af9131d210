"""The parts of the stored formats that tests write themselves, from docs/."""

import base64
import contextlib
import hashlib
import hmac
import re
import sqlite3
from pathlib import Path
from typing import Any

from harness.footage import MIB

VARIANTS_COLLECTION = 1
# In a format fixture: the content of the chunk that is paid but not saved, and PostgreSQL's dump.
PREPAID_CONTENT = b"p" * MIB
LEDGER_DUMP_NAME = "books.sql"


def execute_sql(path: Path, statement: str, *parameters: object) -> list[Any]:
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        return database.execute(statement, parameters).fetchall()


def derive_home_key(home: Path, *labels: bytes) -> bytes:
    word = (home / "secret.key").read_text().strip().removeprefix("LARKSPUR-SECRET-1")
    key = base64.urlsafe_b64decode(word)[:32]
    for label in labels:
        key = hmac.digest(key, label, "sha256")
    return key


def abandon_address(home: Path, address: bytes, version: int = 1) -> None:
    """Makes later uploads store the chunk as its next variant."""
    row = (VARIANTS_COLLECTION, derive_home_key(home, b"variants", address), bytes([version]))
    execute_sql(home / "state.sqlite", "INSERT INTO account_entries VALUES (?, ?, ?)", *row)


def write_state_file(path: Path, value: bytes, version: int = 1) -> None:
    content = version.to_bytes(2) + value
    path.write_bytes(hashlib.sha256(content).digest() + content)


def list_full_chunks(home: Path) -> list[bytes]:
    """Returns the addresses of the chunks of 1 MiB that `home` has saved."""
    query = "SELECT address FROM saved_chunks WHERE size = ?"
    return [address for (address,) in execute_sql(home / "state.sqlite", query, MIB)]


def list_root_addresses(link: str) -> list[bytes]:
    """Returns the addresses of the root's chunk and of its mirror."""
    value = base64.urlsafe_b64decode(link.removeprefix("lark2"))
    return [value[:32], value[71:103]]


def corrupt_all_copies(directory: Path, addresses: list[bytes]) -> None:
    """Damages each record of `addresses` in the segments below `directory`."""
    payloads = []
    for path in directory.rglob("*.segment"):
        for header in re.finditer(b"(?s)LKCH.{16}(..)(..).{4}(.{32})", path.read_bytes()):
            if header[3] in addresses:
                version, proof_size = int.from_bytes(header[1]), int.from_bytes(header[2])
                offset = header.end() + proof_size if version == 1 else header.start() + 4096
                payloads.append((path, offset))
    # All writes follow the slow search, or a node could repair its copy from one that is intact.
    for path, offset in payloads:
        with path.open("r+b") as segment:
            segment.seek(offset)
            segment.write(b"damaged block")
