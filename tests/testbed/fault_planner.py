"""Chooses the targets of each fault and expands the fault into timed actions."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import asdict, replace
from random import Random
from typing import Any

from testbed.errors import ScenarioError
from testbed.plan import HOLDERS, LEDGER, NETWORK, Action, ClientPlan, NodePlan
from testbed.planning_context import PlanningContext
from testbed.scenario import Fault

ONE_MACHINE_KINDS = ("change-link", "kill-holders", "revoke")

Step = tuple[float, str, dict[str, Any]]
"""Seconds after the fault begins, an operation, and its arguments."""


class FaultPlanner:
    """Two faults never overlap on one node, so that each has the effect that its entry states."""

    def __init__(
        self, context: PlanningContext, nodes: Sequence[NodePlan], clients: Sequence[ClientPlan]
    ) -> None:
        self.omitted_indexes: list[int] = []
        self._context = context
        self._nodes = nodes
        self._clients = clients
        self._addresses = {node.name: node.listen.address for node in nodes}
        self._fault_periods: dict[str, list[tuple[float, float]]] = defaultdict(list)

    def plan_actions(self) -> list[Action]:
        scenario = self._context.scenario
        actions = []
        for index, fault in sorted(enumerate(scenario.faults), key=lambda item: item[1].at_s):
            if fault.kind in ONE_MACHINE_KINDS and self._context.hosts.addresses:
                self.omitted_indexes.append(index)
                continue
            if (
                fault.at_s + fault.spread_s + fault.recovery_spread_s + (fault.duration_s or 0)
                >= scenario.duration_s
            ):
                raise ScenarioError(f"faults[{index}] outlasts duration_s {scenario.duration_s}")
            random = self._context.create_random(f"fault/{index}")
            for target, start_s, steps in self._plan_fault(index, fault, random):
                actions += [
                    Action(round(start_s + delay_s, 3), target, operation, arguments, index)
                    for delay_s, operation, arguments in steps
                ]
        return actions

    def _plan_fault(
        self, index: int, fault: Fault, random: Random
    ) -> Iterator[tuple[str, float, list[Step]]]:
        if fault.kind == "ledger-crash":
            steps = _list_power_loss_steps(fault, keep_snapshot=False) + _list_restart_steps(fault)
            yield LEDGER, fault.at_s, steps
        elif fault.kind in ("client-crash", "client-pause"):
            crash: Step = (0, "crash", {"lose_home": fault.lose_home})
            steps = [crash] if fault.kind == "client-crash" else _list_pause_steps(fault)
            for client in self._select_clients(index, fault, random):
                yield client.name, fault.at_s + random.uniform(0, fault.spread_s), steps
        elif fault.kind == "kill-holders":
            arguments = {"index": index, "signer_class": fault.target_class}
            yield HOLDERS, fault.at_s, [(0, "kill_holders", arguments)]
        elif fault.kind == "partition":
            groups = self._select_nodes(index, fault, random)
            addresses = sorted({self._addresses[node.name] for group in groups for node in group})
            begin = {"index": index, "addresses": addresses, "direction": fault.direction}
            end = _list_recovery_steps(fault, "heal_partition", {"index": index})
            yield NETWORK, fault.at_s, [(0, "add_partition", begin), *end]
        else:
            for group in self._select_nodes(index, fault, random):
                start_s = fault.at_s + random.uniform(0, fault.spread_s)
                for node in group:
                    drawn = _draw_duration(fault, random)
                    yield node.name, start_s, self._list_node_steps(drawn, node, random)

    def _select_clients(self, index: int, fault: Fault, random: Random) -> list[ClientPlan]:
        candidates = [
            client
            for client in self._clients
            if (client.class_name == fault.target_class if fault.target_class else client.uploads)
        ]
        count = _count_targets(index, fault, len(candidates), len(candidates))
        return random.sample(candidates, count)

    def _select_nodes(self, index: int, fault: Fault, random: Random) -> list[list[NodePlan]]:
        """Returns groups of nodes that fail at the same time: hosts, or else single nodes."""
        begin_s, end_s = _get_period(fault)
        started = [node for node in self._nodes if node.start_s < begin_s]
        available = [
            node
            for node in started
            if all(end < begin_s or end_s < begin for begin, end in self._fault_periods[node.name])
        ]
        population = [node for node in started if self._is_in_population(fault, node)]
        names = {node.name for node in population}
        candidates = [n for n in available if n.name in names and _can_target(fault, n)]
        strata = _list_strata(index, fault, population, candidates)
        # A partition separates IP addresses, which the nodes of one host share.
        if self._context.hosts.addresses and (fault.whole_hosts or fault.kind == "partition"):
            groups = _sample_hosts(fault, candidates, available, sum(c for _, c in strata), random)
            hosts = {group[0].host for group in groups}
            if fault.silent and sum(map(len, groups)) < sum(n.host in hosts for n in self._nodes):
                raise ScenarioError(f"faults[{index}] is silent, but other faults hit its hosts")
        else:
            groups = [[node] for nodes, count in strata for node in random.sample(nodes, count)]
        for group in groups:
            for node in group:
                self._fault_periods[node.name].append((begin_s, end_s))
        return groups

    def _is_in_population(self, fault: Fault, node: NodePlan) -> bool:
        """A fault's fraction is a share of the nodes that hold chunks, relayed ones included."""
        if node.class_name != fault.target_class if fault.target_class else node.behavior:
            return False
        is_holder = node.reachability == "dialable" or self._context.scenario.allows_relayed_nodes
        opens_port = fault.kind == "change-reachability" and fault.reachability == "dialable"
        return is_holder or fault.include_undialable or opens_port

    def _list_node_steps(self, fault: Fault, node: NodePlan, random: Random) -> list[Step]:
        match fault.kind:
            case "kill" if fault.silent:
                return [(0, "kill", {"is_silent": True})]
            case "kill" | "terminate":
                limits = self._draw_rate_limits(fault, random)
                return [(0, fault.kind, {}), *_list_restart_steps(fault, **limits)]
            case "power-loss":
                steps = _list_power_loss_steps(fault, keep_snapshot=True)
                return steps + _list_restart_steps(fault)
            case "pause":
                return _list_pause_steps(fault)
            case "revoke":
                return [(0, "revoke", {})]
            case "corrupt-replicas":
                arguments = {"count": fault.corruption_count, "seed": random.getrandbits(32)}
                return [(0, "corrupt_replicas", arguments)]
            case "change-address":
                endpoint = self._context.allocator.allocate_endpoint(node.host)
                self._addresses[node.name] = endpoint.address
                restart: Step = (fault.duration_s or 0, "start", {})
                return [(0, "kill", {}), (0, "set_endpoint", asdict(endpoint)), restart]
        operation, faulty, normal = self._get_setting(fault, node, random)
        return [(0, operation, faulty), *_list_recovery_steps(fault, operation, normal)]

    def _draw_rate_limits(self, fault: Fault, random: Random) -> dict[str, Any]:
        if not fault.rate_limits:
            return {}
        link = self._context.draw_link(random.choice(fault.rate_limits), random)
        return {"up_mbit": link.up_mbit, "down_mbit": link.down_mbit}

    def _get_setting(
        self, fault: Fault, node: NodePlan, random: Random
    ) -> tuple[str, dict[str, Any], dict[str, Any]]:
        """Returns the operation that changes a setting, its faulty and its normal arguments."""
        match fault.kind:
            case "change-link":
                link = self._context.draw_link(str(fault.link), random)
                return "set_link", asdict(link), asdict(node.link)
            case "change-reachability":
                normal = {"reachability": node.reachability}
                return "set_reachability", {"reachability": fault.reachability}, normal
            case "clock-skew":
                offset_s = round(fault.offset_s.draw_value(random))
                return "set_clock", {"offset_s": offset_s}, {"offset_s": 0}
            case "disk-full":
                return "set_disk", {"is_full": True}, {}
            case "disk-slow":
                return "set_disk", {"delay_ms": fault.delay_ms}, {}
            case "disk-failing":
                return "set_disk", {"fails_writes": True, "fails_reads": fault.fail_reads}, {}
        raise AssertionError(f"fault kind {fault.kind!r} changes no setting")


def _draw_duration(fault: Fault, random: Random) -> Fault:
    if not fault.recovery_spread_s:
        return fault
    extra_s = random.uniform(0, fault.recovery_spread_s)
    return replace(fault, duration_s=(fault.duration_s or 0) + extra_s)


def _can_target(fault: Fault, node: NodePlan) -> bool:
    if node.is_bootstrap and not fault.include_bootstrap:
        return False
    if fault.kind != "change-reachability":
        return True
    opens_port = fault.reachability == "dialable"
    return node.reachability in (("drop", "reject", "nat") if opens_port else ("dialable",))


def _count_targets(index: int, fault: Fault, population_count: int, available_count: int) -> int:
    count = fault.count if fault.fraction is None else math.ceil(fault.fraction * population_count)
    if not 0 < count <= available_count:
        raise ScenarioError(
            f"faults[{index}] needs {count} targets; {available_count} are eligible and free of "
            "other faults"
        )
    return count


def _list_strata(
    index: int, fault: Fault, population: list[NodePlan], candidates: list[NodePlan]
) -> list[tuple[list[NodePlan], int]]:
    """Splits `candidates` into lists, each with the number of targets to draw from it."""
    if fault.dialable_count is None:
        return [(candidates, _count_targets(index, fault, len(population), len(candidates)))]
    sizes = Counter(node.reachability == "dialable" for node in population)
    if not sizes[True]:
        raise ScenarioError(f"faults[{index}] has a dialable_count, but no dialable target")
    strata = []
    for is_dialable in sorted(sizes, reverse=True):
        nodes = [node for node in candidates if (node.reachability == "dialable") == is_dialable]
        share = replace(
            fault, count=math.ceil(fault.dialable_count * sizes[is_dialable] / sizes[True])
        )
        strata.append((nodes, _count_targets(index, share, sizes[is_dialable], len(nodes))))
    return strata


def _sample_hosts(
    fault: Fault,
    candidates: Sequence[NodePlan],
    available: Sequence[NodePlan],
    count: int,
    random: Random,
) -> list[list[NodePlan]]:
    """Returns the available nodes of enough hosts to cover `count` candidates."""
    hosts = sorted({node.host for node in candidates})
    random.shuffle(hosts)
    if not fault.include_bootstrap:
        # Hosts with a bootstrap node are drawn last, since the ledger's log needs those nodes.
        bootstrap_hosts = {node.host for node in available if node.is_bootstrap}
        hosts.sort(key=lambda host: host not in bootstrap_hosts)
    groups = []
    while count > 0:
        host = hosts.pop()
        groups.append([node for node in available if node.host == host])
        count -= sum(node.host == host for node in candidates)
    return groups


def _get_period(fault: Fault) -> tuple[float, float]:
    begin_s = fault.at_s - (fault.backup_age_s if fault.disk == "old" else 0)
    begin_s -= fault.stall_s if fault.kind == "power-loss" else 0
    if fault.duration_s is None and fault.kind not in ("corrupt-replicas", "change-address"):
        return begin_s, math.inf
    return begin_s, fault.at_s + fault.spread_s + fault.recovery_spread_s + (fault.duration_s or 0)


def _list_recovery_steps(fault: Fault, operation: str, arguments: dict[str, Any]) -> list[Step]:
    return [] if fault.duration_s is None else [(fault.duration_s, operation, arguments)]


def _list_pause_steps(fault: Fault) -> list[Step]:
    return [(0, "pause", {}), *_list_recovery_steps(fault, "resume", {})]


def _list_power_loss_steps(fault: Fault, keep_snapshot: bool) -> list[Step]:
    # While syncs stall, a correct program acknowledges nothing, and a faulty one many writes.
    return [
        (-fault.stall_s, "set_disk", {"stalls_syncs": True}),
        (0, "kill", {}),
        (0, "drop_unsynced_writes", {"keep_snapshot": keep_snapshot}),
    ]


def _list_restart_steps(fault: Fault, **start_arguments: Any) -> list[Step]:
    disk_steps: dict[str, list[Step]] = {
        "intact": [],
        "old": [(-fault.backup_age_s, "back_up_disk", {}), (0, "restore_disk", {})],
        "empty": [(0, "wipe_disk", {"keep_identity": False})],
        "empty-store": [(0, "wipe_disk", {"keep_identity": True})],
    }
    return disk_steps[fault.disk] + _list_recovery_steps(fault, "start", start_arguments)
