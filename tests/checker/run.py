"""All that is known about one run."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property

from checker.accounts import Payment, read_accounts
from checker.chunks import Chunk, Evidence, collect_chunks
from checker.ground_truth import GroundTruth, Node
from checker.observations import Observations
from checker.placement import Placement
from checker.record import Record
from checker.stores import read_store

STORE_READER_COUNT = 8


class Run:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.parameters = self.record.parameters
        self.truth = GroundTruth(self.record)
        self.observations = Observations(self.record)
        ledger_file = record.directory / "ledger.sqlite"
        self.accounts = read_accounts(ledger_file) if ledger_file.exists() else None
        self.chunks = collect_chunks(self.record, self.accounts)
        nodes_by_id = self.truth.nodes_by_id
        self.placement = Placement(
            {i: node.position_count for i, node in nodes_by_id.items()}, self.parameters.layout
        )

    @cached_property
    def chunks_by_upload(self) -> dict[str, list[Chunk]]:
        chunks = defaultdict(list)
        for chunk in self.chunks.values():
            chunks[chunk.upload].append(chunk)
        return chunks

    @cached_property
    def stores(self) -> dict[str, set[str]]:
        """The intact chunks of each data directory and snapshot, by its path under `work/`."""
        work = self.record.directory / "work"
        paths = [*work.glob("data/*"), *work.glob("snapshots/*")]
        with ThreadPoolExecutor(STORE_READER_COUNT) as pool:
            stores = pool.map(lambda path: read_store(self.parameters, path), paths)
            return {str(p.relative_to(work)): s for p, s in zip(paths, stores, strict=True)}

    @cached_property
    def payments_by_client(self) -> dict[str, list[Payment]]:
        """Empty without the accounts."""
        if not self.accounts:
            return {}
        payments = defaultdict(list)
        for payment in self.accounts.payments:
            if entry := self.accounts.journal.get(payment.journal_id):
                payments[entry.debit_account].append(payment)
        accounts = (event for event in self.record.get_events("account") if event["deposit"])
        return {event["client"]: payments[event["account"]] for event in accounts}

    def sum_over_uploads(self, client: str, key: str) -> int | None:
        """Adds up `key` of the `receipts` commands. Returns None if an upload is unfinished."""
        values: dict[str, int | None] = {}
        for command in self.record.list_commands("put", "receipts"):
            if command["client"] == client and values.get(command["upload"]) is None:
                values[command["upload"]] = command.get(key)
        return None if None in values.values() else sum(value or 0 for value in values.values())

    def list_honest_signers(self, evidence: Evidence) -> list[Node]:
        nodes = (self.truth.nodes_by_id.get(receipt.node_id) for receipt in evidence.receipts)
        return [node for node in nodes if node and node.is_honest]
