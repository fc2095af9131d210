"""Writes a release's wire definitions, and known-answer vectors that use none of its C++ code.

    PYTHONPATH=tools:tests python3 tools/create_format_vectors.py tests/fixtures/VERSION

The vectors follow docs/reference/protocol.md and formats.md.
"""

import argparse
import hashlib
import ipaddress
import json
import random
import subprocess
from pathlib import Path

from nacl.signing import SigningKey

from checker.placement import Layout, get_subnet, select_distinct_domains
from harness.programs import REPOSITORY, Json
from harness.wire_schema import list_wire_definitions

STRIPE_DATA_COUNT = 200
STRIPE_PARITY_COUNT = 4
HOLDER_COUNT = 7
LAYOUTS = ((0, 4096), (1, 16), (6, 8192))  # The section depth and the slot count.
NETWORK_ID = bytes(range(32))


def multiply_in_field(left: int, right: int) -> int:
    """Multiplies in GF(2^8) with the polynomial 0x11d."""
    product = 0
    for bit in range(8):
        product ^= left * (right >> bit & 1)
        left = left << 1 ^ 0x11D * (left >> 7)
    return product


def create_parity_vector() -> Json:
    """Byte j of chunk i is (i * j + i + j) mod 256, and the chunk has i mod 100 + 1 bytes."""
    inverses = {x: y for x in range(256) for y in range(256) if multiply_in_field(x, y) == 1}
    rows = [bytearray(100) for _ in range(STRIPE_PARITY_COUNT)]
    for row_index, row in enumerate(rows):
        for i in range(STRIPE_DATA_COUNT):
            coefficient = inverses[(STRIPE_DATA_COUNT + row_index) ^ i]
            for j in range(i % 100 + 1):
                row[j] ^= multiply_in_field(coefficient, (i * j + i + j) % 256)
    return {"rows": [row.hex() for row in rows]}


def compute_distance(node: Json, layout: Layout, target: int) -> int:
    parent_layout = Layout(layout.section_depth - 1, layout.slot_count)
    high_mask = int.from_bytes(bytes.fromhex(node["high_active_mask"]), "little")
    active_mask = node["active_mask"] | high_mask << 64
    return min(
        position ^ target
        for level, mask in ((layout, active_mask), (parent_layout, node["parent_mask"]))
        if mask != 0
        for block_index in range(1 << layout.block_bit_count)
        for band, position in enumerate(
            level.compute_positions(node["id"], mask.bit_length(), block_index)
        )
        if mask >> band & 1
    )


def create_ranking_vector(section_depth: int, slot_count: int) -> Json:
    generator = random.Random(section_depth)
    layout = Layout(section_depth, slot_count)
    nodes: list[Json] = [
        {
            "id": generator.randbytes(32).hex(),
            "address": f"10.0.{index % 9}.{index + 1}",
            "active_mask": (0xFFFF, 1, 2**64 - 1, generator.getrandbits(64))[index % 4],
            # Bands 64 to 255, as in a record.
            "high_active_mask": (generator.randbytes(23) + b"\x80").hex() * (index % 2),
            "parent_mask": 0xFF00 if section_depth > 0 and index % 3 == 0 else 0,
        }
        for index in range(12)
    ]
    rankings = []
    for target in [generator.getrandbits(64) for _ in range(12)]:
        distances = [compute_distance(node, layout, target) for node in nodes]
        order = sorted(range(len(nodes)), key=distances.__getitem__)
        holders = select_distinct_domains(order, lambda index: get_subnet(nodes[index]["address"]))
        rankings.append({"target": target, "node_indexes": list(holders)[:HOLDER_COUNT]})
    return {
        "section_depth": section_depth,
        "slot_count": slot_count,
        "nodes": nodes,
        "rankings": rankings,
    }


def quote_bytes(value: bytes) -> str:
    return '"' + "".join(f"\\{byte:03o}" for byte in value) + '"'


def quote_address(text: str) -> str:
    return quote_bytes(ipaddress.IPv6Address(text).packed)


def encode_message(type_name: str, text: str) -> bytes:
    command = ["protoc", f"--encode=larkspur.wire.{type_name}", "wire/signed.proto"]
    return subprocess.check_output(
        command, input=text.encode(), cwd=REPOSITORY / "src/common/protocol"
    )


def sign_statement(key: SigningKey, type_name: str, text: str) -> str:
    """Returns a `Signed` message. Like `text`, it is in the text format of Protocol Buffers."""
    body = encode_message(type_name, text)
    signature = key.sign(f"larkspur.wire.{type_name}\0".encode() + NETWORK_ID + body).signature
    return f"body: {quote_bytes(body)} signature: {quote_bytes(signature)}"


def create_statement_vector() -> Json:
    """Covers what no archived network has: a relayed node during a split, and its suspension."""
    ledger_key, node_key = SigningKey(b"l" * 32), SigningKey(b"n" * 32)
    public_key = quote_bytes(bytes(node_key.verify_key))
    node_id = hashlib.sha256(bytes(node_key.verify_key) + b"salt").digest()
    certificate = f"""public_key: {public_key} salt: "salt" payout_account: {public_key}
        position_limit: 32 sequence: 1"""
    record = f"""certificate {{ {sign_statement(ledger_key, "Certificate", certificate)} }}
        ip_address: {quote_address("::ffff:192.0.2.1")} port: 7400 state: NODE_STATE_ACTIVE
        active_mask: 0x0f syncing_mask: 0xf0 sequence: 7 section_depth: 1 parent_mask: 0xff00
        relays {{ ip_address: {quote_address("2001:db8::1")} port: 7401 public_key: "{"r" * 32}" }}
        uses_address_pool: true"""
    suspension = f"node_id: {quote_bytes(node_id)} sequence: 1 kind: SANCTION_KIND_SUSPENDED"
    statements = {
        "record": sign_statement(node_key, "NodeRecord", record),
        "suspension": sign_statement(ledger_key, "Revocation", suspension),
    }
    return {
        "network_id": NETWORK_ID.hex(),
        "ledger_key": bytes(ledger_key.verify_key).hex(),
        "node_id": node_id.hex(),
    } | {name: encode_message("Signed", text).hex() for name, text in statements.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", help="of the files PREFIX-wire.txt and PREFIX-vectors.json")
    prefix = parser.parse_args().prefix
    vectors = {
        "parity": create_parity_vector(),
        "ranking": [create_ranking_vector(*layout) for layout in LAYOUTS],
        "statements": create_statement_vector(),
    }
    Path(f"{prefix}-vectors.json").write_text(json.dumps(vectors) + "\n")
    Path(f"{prefix}-wire.txt").write_text("\n".join(list_wire_definitions()) + "\n")


if __name__ == "__main__":
    main()
