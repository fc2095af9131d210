"""The true close groups, and the ranks that no correct view can contradict."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice, takewhile

from checker.grace import ALL_GRACES, CATCH_UP, PROPAGATION, Graces
from checker.ground_truth import Node
from checker.placement import get_prefix, select_distinct_domains
from checker.run import Run


def compute_group(run: Run, address: str, time_s: float) -> list[Node]:
    """Returns the true close group. It uses nothing that a node reported but its id."""
    nodes = ((i, run.truth.nodes_by_id[i]) for i in run.placement.rank_nodes(get_prefix(address)))
    eligible = (
        node
        for node_id, node in nodes
        if node.node_ids.get_value(time_s) == node_id
        and node.conditions.get_value(time_s).is_eligible
    )
    ranking = select_distinct_domains(eligible, lambda node: node.get_domain(time_s))
    return list(islice(ranking, run.parameters.group_size))


@dataclass(frozen=True)
class CommonView:
    """What every correct view of an address must have contained throughout an interval."""

    run: Run
    address: str
    begin_s: float
    end_s: float
    graces: Graces = ALL_GRACES

    def compute_min_rank(self, node_id: str) -> float:
        """Counts from 0. It is infinite if a nearer node has the same failure domain."""
        nearer_ids = takewhile(lambda i: i != node_id, self._rank_nodes())
        domains = {self._get_domain(i) for i in nearer_ids if self._contains_node(i)}
        return math.inf if self._get_domain(node_id) in domains else len(domains)

    def has_whole_group(self) -> bool:
        """With fewer nodes than a group has, the view refutes no rank."""
        group_size = self.run.parameters.group_size
        node_ids = filter(self._contains_node, self._rank_nodes())
        return len(self._select_nearest(node_ids, group_size)) == group_size

    def list_possible_members(self) -> list[Node]:
        return [
            self.run.truth.nodes_by_id[node_id]
            for node_id in self._rank_nodes()
            if self.compute_min_rank(node_id) < self.run.parameters.group_size
        ]

    def list_stable_holders(self) -> list[Node]:
        """Returns the members and standbys if no view can have had others, and else none."""
        nodes = self.run.truth.nodes_by_id
        node_ids = (i for i in self._rank_nodes() if nodes[i].was_reachable)
        holder_ids = self._select_nearest(node_ids, self.run.parameters.copy_count)
        return [nodes[i] for i in holder_ids] if all(map(self._contains_node, holder_ids)) else []

    def _contains_node(self, node_id: str) -> bool:
        """A node counts once it says that it is active, and after its catch-up whatever it says."""
        truth, node = self.run.truth, self.run.truth.nodes_by_id[node_id]
        begin_s, end_s = self.begin_s - PROPAGATION.get_length_s(self.graces), self.end_s
        if node.node_ids.list_values(begin_s, end_s) != [node_id]:
            return False
        catch_up_s = begin_s - CATCH_UP.get_length_s(self.graces)
        # A catch-up may wait for holders on the other side of a partition.
        has_partition = any(truth.partition_counts.list_values(catch_up_s, begin_s))
        if node.is_healthy_throughout(catch_up_s, end_s) and not has_partition:
            return True
        observations = self.run.observations
        first_s, last_s = observations.find_status_bounds_s(node.plan["host"], begin_s, end_s)
        counts = observations.nodes[node.name].status["position_count"]
        is_active = counts.list_values(begin_s, last_s) == [node.position_count]
        return is_active and node.is_healthy_throughout(first_s, end_s)

    def _select_nearest(self, node_ids: Iterator[str], count: int) -> list[str]:
        return list(islice(select_distinct_domains(node_ids, self._get_domain), count))

    def _get_domain(self, node_id: str) -> str:
        return self.run.truth.nodes_by_id[node_id].get_domain(self.end_s)

    def _rank_nodes(self) -> list[str]:
        return self.run.placement.rank_nodes(get_prefix(self.address))
