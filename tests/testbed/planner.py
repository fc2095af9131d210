"""Derives the plan from a scenario and its seed. Every host computes the same plan."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import cycle, repeat

from testbed.errors import ScenarioError
from testbed.fault_planner import FaultPlanner
from testbed.placement import LEDGER_PORT, Hosts
from testbed.plan import Action, Endpoint, LedgerPlan, NodePlan, Plan
from testbed.planning_context import PlanningContext
from testbed.scenario import NodeClass, Reachability, Scenario
from testbed.workload_planner import plan_clients, plan_verifiers

UNDIALABLE_KINDS: tuple[Reachability, ...] = ("drop", "reject", "nat", "wrong-address")


def create_plan(scenario: Scenario, hosts: Hosts) -> Plan:
    context = PlanningContext(scenario, hosts)
    ledger = LedgerPlan(
        host=0,
        listen=Endpoint(context.allocator.allocate_address(0), LEDGER_PORT),
        link=context.draw_link(scenario.network.ledger_link, context.create_random("ledger")),
        secret_key=context.draw_secret_key("ledger"),
    )
    nodes = _plan_nodes(context)
    clients = plan_clients(context)
    faults = FaultPlanner(context, nodes, clients)
    actions = [Action(node.start_s, node.name, "start", {}) for node in nodes]
    actions += faults.plan_actions()
    return Plan(
        scenario=scenario,
        hosts=hosts.addresses,
        ledger=ledger,
        nodes=nodes,
        clients=clients,
        verifiers=plan_verifiers(context, clients),
        actions=tuple(sorted(actions, key=lambda action: action.at_s)),
        omitted_fault_indexes=tuple(faults.omitted_indexes),
    )


def scale_nodes(scenario: Scenario, node_count: int) -> Scenario:
    """Scales all node classes by one factor, so that their counts add up to `node_count`."""
    total_count = sum(node_class.count for node_class in scenario.nodes)
    classes, cumulative_count, assigned_count = [], 0, 0
    for node_class in scenario.nodes:
        cumulative_count += node_class.count
        count = cumulative_count * node_count // total_count - assigned_count
        assigned_count += count
        classes.append(replace(node_class, count=count))
    return replace(scenario, nodes=tuple(classes))


def _plan_nodes(context: PlanningContext) -> tuple[NodePlan, ...]:
    bootstrap_count = context.scenario.network.bootstrap_count
    if not context.scenario.nodes or context.scenario.nodes[0].count < bootstrap_count:
        raise ScenarioError(f"the first node class must have the {bootstrap_count} bootstrap nodes")
    host_indexes = cycle(context.hosts.node_indexes)
    nodes: list[NodePlan] = []
    for node_class in context.scenario.nodes:
        reachabilities = _draw_reachabilities(context, node_class, 0 if nodes else bootstrap_count)
        for reachability in reachabilities:
            nodes.append(
                _plan_node(context, node_class, len(nodes), next(host_indexes), reachability)
            )
    return tuple(nodes)


def _draw_reachabilities(
    context: PlanningContext, node_class: NodeClass, bootstrap_count: int
) -> Iterator[Reachability]:
    if node_class.reachability:
        return repeat(node_class.reachability, node_class.count)
    # A dishonest node is dialable, so that it is also a lookup hop, a witness and a relay.
    fraction = 0 if node_class.behavior else context.scenario.network.undialable_fraction
    candidates = range(bootstrap_count, node_class.count)
    undialable_count = min(round(fraction * node_class.count), len(candidates))
    random = context.create_random(f"reachability/{node_class.name}")
    if context.hosts.addresses:
        # Dialable nodes cost more CPU, so each host gets an equal share of them.
        by_host = sorted(candidates, key=lambda index: index % len(context.hosts.node_indexes))
        indexes = [by_host[i * len(by_host) // undialable_count] for i in range(undialable_count)]
    else:
        indexes = random.sample(candidates, undialable_count)
    kinds = dict(zip(indexes, cycle(UNDIALABLE_KINDS)))
    return (kinds.get(index, "dialable") for index in range(node_class.count))


def _plan_node(
    context: PlanningContext,
    node_class: NodeClass,
    index: int,
    host: int,
    reachability: Reachability,
) -> NodePlan:
    name = f"node-{index}"
    random = context.create_random(name)
    is_bootstrap = index < context.scenario.network.bootstrap_count
    listen = advertise = context.allocator.allocate_endpoint(host)
    if reachability == "wrong-address":
        advertise = context.allocator.allocate_wrong_endpoint(host, listen)
    return NodePlan(
        name=name,
        class_name=node_class.name,
        host=host,
        listen=listen,
        advertise=advertise,
        status_port=context.allocator.allocate_port(host),
        reachability=reachability,
        link=context.draw_link(random.choice(node_class.links), random),
        capacity=node_class.capacity,
        position_count=node_class.position_count,
        behavior=node_class.behavior,
        is_bootstrap=is_bootstrap,
        start_s=0 if is_bootstrap else node_class.start_s.draw_value(random),
        records_peer_table=random.random() < context.scenario.sampling.peer_table_fraction,
        secret_key=context.draw_secret_key(name),
    )
