"""Makes a stopped ledger know more nodes than a test can run."""

import json
import os
from collections.abc import Sequence

from nacl.signing import SigningKey

from harness.ledger import LedgerNetwork
from harness.rpc import encode_field
from harness.wire import encode_address

FIRST_PORT = 20000
ACTIVE_STATE = 3


def encode_fields(*values: tuple[int, int | bytes]) -> bytes:
    return b"".join(encode_field(number, value) for number, value in values)


def sign_statement(key: SigningKey, type_name: str, network_id: bytes, body: bytes) -> bytes:
    signature = key.sign(f"larkspur.wire.{type_name}\0".encode() + network_id + body).signature
    return encode_fields((1, body), (2, signature))


def create_node_record(
    ledger_key: SigningKey, network_id: bytes, host: str, port: int, payout_key: bytes | None
) -> bytes:
    key = SigningKey.generate()
    public_key = bytes(key.verify_key)
    body = encode_fields(
        (1, public_key), (2, os.urandom(32)), (3, payout_key or public_key), (4, 64)
    )
    certificate = sign_statement(ledger_key, "Certificate", network_id, body)
    body = encode_fields(
        (1, certificate), (2, encode_address(host)), (3, port), (4, ACTIVE_STATE), (5, 1), (7, 1)
    )
    return sign_statement(key, "NodeRecord", network_id, body)


def append_cached_records(
    network: LedgerNetwork, node_count: int, payout_keys: Sequence[bytes] = ()
) -> None:
    """Adds to peers.cache the valid records of `node_count` nodes that are off."""
    seed = (network.ledger_directory / "ledger.key").read_text().split()[2]
    ledger_key = SigningKey(bytes.fromhex(seed))
    network_id = bytes.fromhex(json.loads(network.network_file.read_text())["network_id"])
    unused_host = network.get_node_endpoint(len(network.nodes)).split(":")[0]
    with (network.ledger_directory / "peers.cache").open("ab") as file:
        for port in range(FIRST_PORT, FIRST_PORT + node_count):
            payout_key = payout_keys[port % len(payout_keys)] if payout_keys else None
            record = create_node_record(ledger_key, network_id, unused_host, port, payout_key)
            file.write(encode_field(2, record))
