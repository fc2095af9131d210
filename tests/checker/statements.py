"""Verifies and decodes signed statements, as docs/reference/protocol.md defines them."""

import hashlib
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Any

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from checker.record import Json, Parameters

VARINT, LENGTH_DELIMITED = 0, 2

Fields = dict[int, list[Any]]


class StatementError(Exception):
    """A signature or an encoding is invalid."""


@dataclass(frozen=True)
class Attestation:
    """A quote or a receipt."""

    address: str
    node_id: str
    price: int
    group: frozenset[str]
    is_refusal: bool = False
    """A quote by which the signer says that it is full."""
    expiry_unix_time_s: int = 0
    """Of a quote."""


@dataclass(frozen=True)
class Proof:
    address: str
    price: int


def verify_attestations(
    parameters: Parameters, type_name: str, items: list[Json]
) -> list[Attestation]:
    """`items` are the quotes or the receipts of a chunk in the output of `larkspur receipts`."""
    return [_verify_attestation(parameters, type_name, item) for item in items]


def verify_stored_attestations(
    parameters: Parameters, type_name: str, hexadecimal: str
) -> list[Attestation]:
    """`hexadecimal` is a `StoredStatements` message, as a home stores it."""
    items = [
        {"public_key": _get_hexadecimal(fields, 1), "salt": _get_hexadecimal(fields, 2)}
        | _decode_envelope(parameters, type_name, bytes.fromhex(_get_hexadecimal(fields, 4)))
        for fields in map(_parse_fields, _parse_fields(bytes.fromhex(hexadecimal))[1])
    ]
    return verify_attestations(parameters, type_name, items)


def _verify_attestation(parameters: Parameters, type_name: str, item: Json) -> Attestation:
    key, salt = bytes.fromhex(item["public_key"]), bytes.fromhex(item["salt"])
    fields = _verify_item(parameters, type_name, key, item)
    node_id = _get_hexadecimal(fields, 2)
    if node_id != hashlib.sha256(key + salt).hexdigest():
        raise StatementError(f"{type_name} of node {node_id} is signed by another key")
    group = frozenset(member.hex() for member in fields[5])
    attestation = Attestation(_get_hexadecimal(fields, 1), node_id, sum(fields[3][-1:]), group)
    if type_name != "Quote":
        return attestation
    return replace(
        attestation, is_refusal=any(fields[6][-1:]), expiry_unix_time_s=sum(fields[4][-1:])
    )


def verify_proof(parameters: Parameters, item: Json) -> Proof:
    """`item` is a proof in the output of `larkspur receipts`."""
    fields = _verify_item(parameters, "PaymentProof", parameters.ledger_key, item)
    return Proof(_get_hexadecimal(fields, 1), sum(fields[2][-1:]))


def verify_encoded_proof(parameters: Parameters, encoding: bytes) -> Proof:
    """`encoding` is a `Signed` message, as a segment stores it."""
    return verify_proof(parameters, _decode_envelope(parameters, "PaymentProof", encoding))


def _decode_envelope(parameters: Parameters, type_name: str, encoding: bytes) -> Json:
    signed = _parse_fields(encoding)
    signed_bytes = get_signed_prefix(parameters, type_name).hex() + _get_hexadecimal(signed, 1)
    return {"signed_bytes": signed_bytes, "signature": _get_hexadecimal(signed, 2)}


def get_signed_prefix(parameters: Parameters, type_name: str) -> bytes:
    return f"larkspur.wire.{type_name}\0".encode() + parameters.network_id


def _verify_item(parameters: Parameters, type_name: str, key: bytes, item: Json) -> Fields:
    signed_bytes = bytes.fromhex(item["signed_bytes"])
    prefix = get_signed_prefix(parameters, type_name)
    if not signed_bytes.startswith(prefix):
        raise StatementError(f"the signed bytes are not a {type_name} of this network")
    try:
        VerifyKey(key).verify(signed_bytes, bytes.fromhex(item["signature"]))
    except CryptoError as error:
        raise StatementError(f"{type_name} has an invalid signature") from error
    return _parse_fields(signed_bytes.removeprefix(prefix))


def _get_hexadecimal(fields: Fields, number: int) -> str:
    if not fields[number] or not isinstance(fields[number][-1], bytes):
        raise StatementError(f"field {number} is missing or not length-delimited")
    return bytes(fields[number][-1]).hex()


def _parse_fields(message: bytes) -> Fields:
    fields: Fields = defaultdict(list)
    offset = 0
    while offset < len(message):
        tag, offset = _parse_varint(message, offset)
        value, offset = _parse_varint(message, offset)
        if tag & 7 == VARINT:
            fields[tag >> 3].append(value)
        elif tag & 7 == LENGTH_DELIMITED:
            fields[tag >> 3].append(message[offset : offset + value])
            offset += value
        else:
            raise StatementError(f"field {tag >> 3} has the undocumented wire type {tag & 7}")
    return fields


def _parse_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for index, byte in enumerate(message[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    raise StatementError(f"the varint at offset {offset} is truncated")
