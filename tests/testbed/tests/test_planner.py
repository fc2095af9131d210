from collections import Counter
from pathlib import Path
from typing import get_args

import pytest

from testbed.client import Client
from testbed.errors import ScenarioError
from testbed.firewall import Firewall
from testbed.holder_faults import HolderFaults
from testbed.placement import Hosts
from testbed.planner import create_plan, scale_nodes
from testbed.scenario import Behavior, FaultKind, load_scenario
from testbed.service import Ledger, Node

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
SCENARIO_FILES = sorted(SCENARIO_DIRECTORY.glob("*.toml"))
ONE_MACHINE = Hosts()


def create_hosts(node_host_count, client_host_count=2):
    count = node_host_count + client_host_count + 1
    addresses = tuple(f"198.18.{index // 250}.{index % 250 + 1}" for index in range(count))
    return Hosts(addresses, client_host_count)


def plan_scenario(name, *overrides, hosts=ONE_MACHINE):
    return create_plan(load_scenario(SCENARIO_DIRECTORY / f"{name}.toml", overrides), hosts)


@pytest.mark.parametrize("hosts", [ONE_MACHINE, create_hosts(20)], ids=["one", "many"])
@pytest.mark.parametrize("path", SCENARIO_FILES, ids=lambda path: path.stem)
def test_every_scenario_plans_only_operations_that_exist(path, hosts):
    scenario = load_scenario(path)
    if path.stem in ("full-scale", "home-links", "quarter-scale"):
        hosts = create_hosts(600)
    plan = create_plan(scenario, hosts)
    classes = {"ledger": Ledger, "network": Firewall, "holders": HolderFaults}
    classes |= {node.name: Node for node in plan.nodes}
    for action in plan.actions:
        assert hasattr(classes.get(action.target, Client), action.operation)
        assert 0 <= action.at_s < scenario.duration_s
    assert len({node.listen for node in plan.nodes}) == len(plan.nodes)


def test_scenarios_cover_every_fault_kind_and_behavior():
    scenarios = [load_scenario(path) for path in SCENARIO_FILES]
    assert {fault.kind for s in scenarios for fault in s.faults} == set(get_args(FaultKind))
    assert {nodes.behavior for s in scenarios for nodes in s.nodes} == {None, *get_args(Behavior)}


def test_seed_determines_the_plan():
    assert plan_scenario("crashes") == plan_scenario("crashes")
    assert plan_scenario("crashes").actions != plan_scenario("crashes", "seed=99").actions


def test_a_third_of_the_nodes_are_undialable_in_four_ways():
    nodes = plan_scenario("churn-storm").nodes
    counts = Counter(node.reachability for node in nodes)
    assert counts == {"dialable": 400, "drop": 50, "reject": 50, "nat": 50, "wrong-address": 50}
    for node in nodes:
        assert (node.advertise != node.listen) == (node.reachability == "wrong-address")


@pytest.mark.parametrize(("relayed_nodes", "kill_count"), [("on", 45), ("off", 30)])
def test_storm_kills_its_share_of_all_holders(relayed_nodes, kill_count):
    plan = plan_scenario("churn-storm", f'parameters.relayed_nodes = "{relayed_nodes}"')
    killed = {action.target for action in plan.actions if action.operation == "kill"}
    dialable = {n.name for n in plan.nodes if n.reachability == "dialable" and not n.is_bootstrap}
    assert len(killed) == kill_count
    assert (killed <= dialable) == (relayed_nodes == "off")


@pytest.mark.parametrize(("relayed_nodes", "relayed_count"), [("on", 8), ("off", 0)])
def test_count_hits_the_same_share_of_relayed_holders(relayed_nodes, relayed_count):
    plan = plan_scenario("crashes", f'parameters.relayed_nodes = "{relayed_nodes}"')
    targets = {action.target for action in plan.actions if action.fault_index == 0}
    counts = Counter(node.reachability == "dialable" for node in plan.nodes if node.name in targets)
    assert (counts[True], counts[False]) == (16, relayed_count)


def test_faults_do_not_overlap_on_one_node():
    fault_indexes = {}
    for action in plan_scenario("crashes").actions:
        if action.target.startswith("node-") and action.fault_index is not None:
            fault_indexes.setdefault(action.target, []).append(action.fault_index)
    for indexes in fault_indexes.values():
        assert indexes == sorted(indexes, key=indexes.index)


def test_reads_are_skewed_and_inside_their_files():
    plan = plan_scenario("speed-reads")
    reads = [read for client in plan.clients for read in client.reads]
    counts = Counter(read.upload for read in reads)
    assert counts["archive-0.0"] > 8 * counts["archive-15.0"] > 0
    assert all(read.offset + (read.length or 0) <= 32 << 20 for read in reads)


def test_many_hosts_separate_roles_and_lose_whole_machines():
    scenario = scale_nodes(load_scenario(SCENARIO_DIRECTORY / "churn-storm.toml"), 1000)
    plan = create_plan(scenario, create_hosts(20))
    assert Counter(node.host for node in plan.nodes) == dict.fromkeys(range(3, 23), 50)
    assert {client.host for client in plan.clients} == {1, 2}
    hosts = {node.name: node.host for node in plan.nodes}
    assert len({(hosts[a.target], a.at_s) for a in plan.actions if a.fault_index == 1}) == 1


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("version=2", "smoke.version: 2 is not one of"),
        ("network.mut=1500", "smoke.network: unknown key 'mut'"),
        ("network.mtu='big'", "smoke.network.mtu: expected a non-negative number"),
        ("links.dsl.up_mbit=[9,1]", "up_mbit: expected a number or"),
        ("final_reads.link='modem'", "link 'modem' is not one of"),
        ("faults=[{kind='kill',at_s=20,count=99}]", "needs 99 targets; 57 are eligible"),
        ("faults=[{kind='kill',at_s=999}]", "outlasts duration_s"),
        ("faults=[{kind='kill'}]", "at_s"),
        ("dilation={min_factor=3,max_factor=2}", "min_factor is 3"),
        ("seed", "override 'seed'"),
    ],
)
def test_invalid_scenario_names_the_cause(override, message):
    with pytest.raises(ScenarioError, match=message):
        plan_scenario("smoke", override)


@pytest.mark.parametrize("include_bootstrap", [False, True])
def test_host_fault_hits_bootstrap_nodes_only_if_it_includes_them(include_bootstrap):
    option = f"include_bootstrap={str(include_bootstrap).lower()}"
    faults = f"faults=[{{kind='kill',at_s=725,count=500,whole_hosts=true,{option}}}]"
    plan = plan_scenario("two-sections", faults, hosts=create_hosts(24))
    killed = {action.target for action in plan.actions if action.operation == "kill"}
    assert len(killed) >= 500
    assert any(n.name in killed for n in plan.nodes if n.is_bootstrap) == include_bootstrap


def test_scale_plan_balances_hosts_and_silences_a_third_of_the_storm():
    plan = plan_scenario("full-scale", hosts=create_hosts(760, 16))
    counts = Counter(node.host for node in plan.nodes if node.reachability == "dialable")
    assert max(counts.values()) - min(counts.values()) <= len(plan.scenario.nodes)
    assert [c.name for c in plan.clients if c.host <= 2] == ["feature-0", "studio-0"]
    kills = [action for action in plan.actions if action.operation == "kill"]
    silent_names = {action.target for action in kills if action.arguments}
    silent_hosts = {node.host for node in plan.nodes if node.name in silent_names}
    assert silent_names == {node.name for node in plan.nodes if node.host in silent_hosts}
    assert len(kills) - len(silent_names) == 1000 <= 2 * len(silent_names)
    assert not {action.target for action in kills} & {n.name for n in plan.nodes if n.is_bootstrap}
