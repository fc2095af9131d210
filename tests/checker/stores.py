"""The chunks on a node's disk."""

from pathlib import Path

from checker.record import Parameters
from checker.statements import StatementError, verify_encoded_proof
from testbed.segments import list_intact_records


def read_store(parameters: Parameters, data_directory: Path) -> set[str]:
    """Returns the addresses whose record has a right checksum, payload and payment proof."""
    records = list_intact_records(data_directory)
    return {r.address for r in records if _is_paid(parameters, r.address, r.proof)}


def _is_paid(parameters: Parameters, address: str, proof: bytes) -> bool:
    try:
        return verify_encoded_proof(parameters, proof).address == address
    except StatementError:
        return False
