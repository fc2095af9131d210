"""The sampled chunks that clients counted as saved, with their verified evidence."""

from dataclasses import dataclass, field

from checker.books import Books
from checker.record import Json, Record
from checker.statements import Attestation, Proof, StatementError, verify_attestation, verify_proof


@dataclass
class Chunk:
    address: str
    upload: str
    client: str
    earliest_s: float
    """No receipt can be older: the start of the upload, or the payment if its time is known."""
    saved_s: float
    """When the chunk first entered the client's home."""
    latest_s: float
    """No receipt can be newer: when the chunk last entered a home, which may be a recovered one."""
    proof: Proof | None = None
    """The evidence exists only if the upload finished."""
    quotes: list[Attestation] = field(default_factory=list)
    receipts: list[Attestation] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    @property
    def has_evidence(self) -> bool:
        return self.proof is not None or bool(self.errors)

    def __str__(self) -> str:
        return f"chunk {self.address[:12]} of {self.upload} (saved at {self.saved_s:.0f} s)"


def collect_chunks(record: Record, books: Books | None) -> dict[str, Chunk]:
    starts = {put["upload"]: put["started"] for put in reversed(record.list_commands("put"))}
    chunks: dict[str, Chunk] = {}

    def get_chunk(address: str, event: Json) -> Chunk:
        upload, time_s = event["upload"], event["t"]
        chunk = Chunk(address, upload, event["client"], starts[upload], time_s, time_s)
        return chunks.setdefault(address, chunk)

    for event in record.get_events("saved"):
        for address in event["addresses"]:
            get_chunk(address, event).latest_s = event["t"]
    for command in record.list_commands("receipts"):
        for item in command["stdout"]["chunks"] if command["exit_status"] == 0 else ():
            _verify_evidence(record, get_chunk(item["address"], command), item)
    if books:
        _apply_payment_times(record, books, chunks)
    return chunks


def _apply_payment_times(record: Record, books: Books, chunks: dict[str, Chunk]) -> None:
    for payment in books.payments:
        if payment.address in chunks and (entry := books.journal.get(payment.journal_id)):
            chunks[payment.address].earliest_s = entry.unix_time_s - record.summary["start_time"]


def _verify_evidence(record: Record, chunk: Chunk, item: Json) -> None:
    parameters = record.parameters
    try:
        chunk.quotes = [verify_attestation(parameters, "Quote", quote) for quote in item["quotes"]]
        chunk.receipts = [verify_attestation(parameters, "Receipt", r) for r in item["receipts"]]
        chunk.proof = verify_proof(parameters, item["proof"])
    except StatementError as error:
        chunk.errors.append(str(error))
        return
    if chunk.proof != Proof(chunk.address, item["price"]):
        chunk.errors.append(f"{chunk.proof} is not for this address at price {item['price']}")
    if any(attestation.address != chunk.address for attestation in chunk.quotes + chunk.receipts):
        chunk.errors.append("a quote or receipt is for another address")
