"""All that is known about one run, and the questions that several checks ask of it."""

from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from itertools import islice, takewhile

from checker.books import read_books
from checker.chunks import Chunk, collect_chunks
from checker.ground_truth import GroundTruth, Node
from checker.observations import Observations
from checker.placement import Placement, get_prefix
from checker.record import Record
from checker.stores import read_store

PROPAGATION_S = 15
"""The time that other nodes get to learn that a node has become active."""
STORE_READER_COUNT = 8


class Run:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.parameters = self.record.parameters
        self.truth = GroundTruth(self.record)
        self.observations = Observations(self.record)
        self.placement = Placement(self.truth.nodes_by_id, self.parameters.position_count)
        ledger_file = record.directory / "ledger.sqlite"
        self.books = read_books(ledger_file) if ledger_file.exists() else None
        self.chunks = collect_chunks(self.record, self.books)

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

    def compute_group(self, address: str, time_s: float) -> list[Node]:
        """Returns the true close group. It uses nothing that a node reported but its id."""
        nodes = ((i, self.truth.nodes_by_id[i]) for i in self._rank_nodes(address))
        eligible = (
            node
            for node_id, node in nodes
            if node.node_ids.get_value(time_s) == node_id
            and node.conditions.get_value(time_s).is_eligible
        )
        return list(islice(eligible, self.parameters.group_size))

    def count_nearer_nodes(self, address: str, node_id: str, accept: Callable[[str], bool]) -> int:
        return sum(map(accept, takewhile(lambda i: i != node_id, self._rank_nodes(address))))

    def has_established_group(self, address: str, is_established: Callable[[str], bool]) -> bool:
        """With fewer established nodes than a group has, no rank can be refuted."""
        established_ids = islice(
            filter(is_established, self._rank_nodes(address)), self.parameters.group_size
        )
        return len(list(established_ids)) == self.parameters.group_size

    def is_established(self, node_id: str, begin_s: float, end_s: float) -> bool:
        """Whether every view must have contained the node throughout the interval."""
        node = self.truth.nodes_by_id[node_id]
        begin_s -= PROPAGATION_S
        position_counts = self.observations.nodes[node.name].status["position_count"]
        sample_interval_s = self.record.sampling["status_interval_s"]
        return (
            node.is_healthy_throughout(begin_s - sample_interval_s, end_s)
            and node.node_ids.list_values(begin_s, end_s) == [node_id]
            and position_counts.list_values(begin_s, end_s + sample_interval_s)
            == [self.parameters.position_count]
        )

    def has_live_receipt_holder(self, chunk: Chunk, begin_s: float, end_s: float) -> bool:
        """The premise of P1: an honest signer is healthy, and has not had its store destroyed."""
        signers = (self.truth.nodes_by_id.get(receipt.node_id) for receipt in chunk.receipts)
        return any(
            node.is_healthy_throughout(begin_s, end_s)
            and not node.is_store_altered(chunk.earliest_s, end_s)
            for node in signers
            if node
        )

    def has_lost_chunk(self, node: Node, address: str, held_s: float) -> bool:
        """Whether an honest node's final disk lacks a chunk that it claimed to hold at `held_s`."""
        store = self.stores.get(f"data/{node.name}")
        is_excused = not node.is_honest or node.is_store_altered(held_s, self.record.timeline_end_s)
        return store is not None and not is_excused and address not in store

    def list_stable_holders(self, chunk: Chunk) -> list[Node]:
        """Returns the members and standbys if no view can ever have had others, and else none."""
        node_ids = (
            i for i in self._rank_nodes(chunk.address) if self.truth.nodes_by_id[i].was_dialable
        )
        holder_ids = list(islice(node_ids, self.parameters.copy_count))
        end_s = self.record.timeline_end_s
        is_stable = all(self.is_established(i, chunk.earliest_s, end_s) for i in holder_ids)
        return [self.truth.nodes_by_id[i] for i in holder_ids] if is_stable else []

    def _rank_nodes(self, address: str) -> list[str]:
        return self.placement.rank_nodes(get_prefix(address))
