"""Installs the plan's keys, so that a scenario's seed fixes the node ids and thus the sections."""

import hashlib
import json
import subprocess
from pathlib import Path

from testbed.product import (
    IDENTITY_FILE_NAME,
    LEDGER_KEY_FILE_NAME,
    NETWORK_FILE_NAME,
    SECRET_FILE_NAME,
    format_recovery_key,
)

ED25519_KEY_LENGTH = 32
ED25519_PKCS8_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


def replace_ledger_key(ledger_directory: Path, secret_key: str) -> None:
    """The ledger derives the salt of each node id from its key. It must not have run yet."""
    seed = bytes.fromhex(secret_key)
    checksum = hashlib.sha256(seed).hexdigest()[:8]
    key_file = ledger_directory / LEDGER_KEY_FILE_NAME
    key_file.write_text(f"larkspur-ledger-key 1 {secret_key} {checksum}\n")
    network_file = ledger_directory / NETWORK_FILE_NAME
    network = json.loads(network_file.read_text())
    network["ledger"]["public_key"] = _derive_public_key(seed).hex()
    network_file.write_text(json.dumps(network, indent=2))


def create_identity_file(
    data_directory: Path, network_file: Path, secret_key: str, identity_index: int
) -> None:
    """Writes the file that a node has before its registration, unless the node has an identity.

    `secret_key` is that of identity 0, and each later key is the SHA-256 of the previous one.
    """
    path = data_directory / IDENTITY_FILE_NAME
    if path.exists():
        return
    for _ in range(identity_index):
        secret_key = hashlib.sha256(bytes.fromhex(secret_key)).hexdigest()
    network_id = json.loads(network_file.read_text())["network_id"]
    identity = {"format_version": 1, "network_id": network_id, "secret_key": secret_key}
    path.touch(mode=0o600)
    path.write_text(json.dumps(identity))


def create_secret_file(home: Path, secret: str) -> None:
    """`init` completes a home that has only this file."""
    home.mkdir(mode=0o700)
    (home / SECRET_FILE_NAME).touch(mode=0o600)
    (home / SECRET_FILE_NAME).write_text(format_recovery_key(bytes.fromhex(secret)) + "\n")


def _derive_public_key(seed: bytes) -> bytes:
    command = ["openssl", "pkey", "-inform", "DER", "-pubout", "-outform", "DER"]
    encoding = subprocess.check_output(command, input=ED25519_PKCS8_PREFIX + seed)
    return encoding[-ED25519_KEY_LENGTH:]
