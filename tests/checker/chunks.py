"""The sampled chunks that clients counted as saved, with their verified evidence."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from checker.accounts import Accounts
from checker.record import Json, Parameters, Record
from checker.statements import (
    Attestation,
    Proof,
    StatementError,
    verify_attestations,
    verify_encoded_proof,
    verify_proof,
    verify_stored_attestations,
)


@dataclass
class Evidence:
    """What one home held when it counted a chunk as saved."""

    saved_s: float = field(compare=False)
    """No receipt can be newer."""
    proof: Proof | None = None
    quotes: list[Attestation] = field(default_factory=list)
    """Only the run that paid has them."""
    receipts: list[Attestation] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    @property
    def signer_ids(self) -> set[str]:
        return {r.node_id for r in self.receipts if self.proof and r.price == self.proof.price}


@dataclass
class Chunk:
    address: str
    upload: str
    client: str
    earliest_s: float
    """No receipt can be older: the start of the upload, or the payment if its time is known."""
    size: int = 0
    evidence: list[Evidence] = field(default_factory=list)
    """One item for each home that saved it, also a lost one, in order of time."""

    @property
    def saved_s(self) -> float:
        return self.evidence[0].saved_s

    @property
    def prices(self) -> set[int]:
        return {item.proof.price for item in self.evidence if item.proof}

    def __str__(self) -> str:
        return f"chunk {self.address[:12]} of {self.upload} (saved at {self.saved_s:.0f} s)"


def collect_chunks(record: Record, accounts: Accounts | None) -> dict[str, Chunk]:
    starts: dict[str, float] = {}
    for put in record.list_commands("put"):
        starts[put["upload"]] = min(put["started"], starts.get(put["upload"], put["started"]))
    chunks: dict[str, Chunk] = {}

    def get_chunk(address: str, event: Json) -> Chunk:
        upload = event["upload"]
        return chunks.setdefault(address, Chunk(address, upload, event["client"], starts[upload]))

    for event in record.get_events("saved"):
        for row in event["chunks"]:
            evidence = _verify_evidence(record, row, event["t"], _STORED_FORMAT)
            chunk = get_chunk(row["address"], event)
            chunk.size = row["size"]
            chunk.evidence.append(evidence)
    for command in record.list_commands("receipts"):
        for item in command["stdout"]["chunks"] if command["exit_status"] == 0 else ():
            chunk = get_chunk(item["address"], command)
            saved_s = chunk.evidence[-1].saved_s if chunk.evidence else command["t"]
            evidence = _verify_evidence(record, item, saved_s, _PRINTED_FORMAT)
            if evidence not in chunk.evidence:
                chunk.evidence.append(evidence)
    for address, time_s in find_payment_times(record, accounts).items():
        if address in chunks:
            chunks[address].earliest_s = time_s
    return chunks


def find_payment_times(record: Record, accounts: Accounts | None) -> dict[str, float]:
    if not accounts:
        return {}
    return {
        payment.address: entry.unix_time_s + payment.delay_s - record.summary["start_time"]
        for payment in accounts.payments
        if (entry := accounts.journal.get(payment.journal_id))
    }


@dataclass(frozen=True)
class _Format:
    verify_attestations: Callable[[Parameters, str, Any], list[Attestation]]
    verify_proof: Callable[[Parameters, Any], Proof]


_PRINTED_FORMAT = _Format(verify_attestations, verify_proof)
_STORED_FORMAT = _Format(
    verify_stored_attestations,
    lambda parameters, text: verify_encoded_proof(parameters, bytes.fromhex(text)),
)


def _verify_evidence(record: Record, item: Json, saved_s: float, encoding: _Format) -> Evidence:
    parameters, evidence = record.parameters, Evidence(saved_s)
    try:
        evidence.quotes = encoding.verify_attestations(parameters, "Quote", item["quotes"])
        evidence.receipts = encoding.verify_attestations(parameters, "Receipt", item["receipts"])
        evidence.proof = encoding.verify_proof(parameters, item["proof"])
    except StatementError as error:
        evidence.errors.append(str(error))
        return evidence
    if evidence.proof != Proof(item["address"], item["price"]):
        evidence.errors.append(f"{evidence.proof} is not for this address at price {item['price']}")
    if any(a.address != item["address"] for a in evidence.quotes + evidence.receipts):
        evidence.errors.append("a quote or receipt is for another address")
    return evidence
