"""Routing tables hold the reachable, live nodes and no others."""

from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import islice

from checker.check_result import CheckResult
from checker.grace import CATCH_UP, STATUS, Graces
from checker.ground_truth import MIN_HUNG_DISK_DELAY_MS, Node
from checker.groups import compute_group
from checker.placement import get_prefix, select_distinct_domains
from checker.record import describe_command, get_end_s, get_error_code
from checker.run import Run
from testbed.plan import ID_PREFIX_LENGTH

EVICTION_S = 60
MIN_EXACT_LOOKUP_FRACTION = 0.999
SETTLING_S = CATCH_UP.bound_s
"""The time that a node gets after a start or a fault to reach its final state."""
DISK_WITHDRAWAL_S = 60
RELAY_RENEWAL_S = 29


def check_undialable_peers(run: Run, check_result: CheckResult) -> None:
    """A node that was never dialable is in no honest node's table, unless as a relayed sibling."""
    names = {
        f"{node.plan[key]['address']}:{node.plan[key]['port']}": node.name
        for node in _list_undialable_nodes(run)
        for key in ("listen", "advertise")
    }
    allows_siblings = run.parameters.allows_relayed_nodes
    count_key = "relayed_bucket_peer_count" if allows_siblings else "relayed_peer_count"
    for event in run.record.get_events("inventory") if names else ():
        for name, inventory in event["nodes"].items():
            if inventory.get("peer_count") and run.truth.nodes[name].is_honest:
                peers = [names[e] for e in inventory.get("undialable_peers", ()) if e in names]
                count = inventory.get(count_key, 0)
                check_result.require(
                    not peers and not count,
                    f"{name} lists {peers} and has {count_key} {count} at {event['t']:.0f} s",
                )


def check_undialable_states(run: Run, check_result: CheckResult) -> None:
    """A node that was never dialable never claims a path that it lacks, and names its own."""
    end_s = run.record.timeline_end_s
    key, expected = _get_undialable_status(run)
    forbidden = {"direct"} if run.parameters.allows_relayed_nodes else {"syncing", "active"}
    for node in _list_undialable_nodes(run):
        values = run.observations.nodes[node.name].status[key].values
        conditions = node.conditions.list_values(end_s - SETTLING_S, end_s)
        has_false_claim = not forbidden.isdisjoint(values) or _joins_without_path(run, node)
        is_settled = len(conditions) == 1 and conditions[0].is_running
        if has_false_claim or is_settled or expected in values:
            check_result.require(
                not has_false_claim and expected in values,
                f"{node.name} ({node.plan['reachability']}) reported {values[1:]}",
            )


def check_withdrawals(run: Run, check_result: CheckResult) -> None:
    """A node whose port closes reports it within 120 s, despite its open connections.

    So does one whose port opens, unless a stateful NAT may have left it no uncontacted witness.
    """
    key, expected = _get_undialable_status(run)
    for node in run.truth.nodes.values():
        for action in node.list_actions("set_reachability"):
            deadline_s = action["t"] + SETTLING_S
            conditions = node.conditions.list_values(action["t"], deadline_s)
            is_closed = all(c.is_running and not c.is_dialable for c in conditions)
            is_open = all(c.is_online and c.is_dialable for c in conditions)
            if deadline_s >= run.record.timeline_end_s:
                continue
            status = run.observations.nodes[node.name].status
            if is_closed:
                value = status[key].get_value(deadline_s)
                check_result.require(
                    value == expected, f"{node.name} is {value} at {deadline_s:.0f} s"
                )
            elif is_open and not _has_had_nat(node):
                value = status[key].get_value(deadline_s)
                check_result.require(
                    value != expected, f"{node.name} is {value} at {deadline_s:.0f} s"
                )


def check_eviction_counts(run: Run, check_result: CheckResult) -> None:
    """Until the first fault, honest nodes evict no peer but those of a host that is lost."""
    if not all(node.is_honest for node in run.truth.nodes.values()):
        return
    end_s = min(run.truth.churn_begin_s, run.record.timeline_end_s)
    subjects = {i[:ID_PREFIX_LENGTH]: node for i, node in run.truth.nodes_by_id.items()}
    for name in run.truth.nodes:
        observed = run.observations.nodes[name]
        if (count := observed.status["eviction_count"].get_value(end_s)) is None:
            continue
        # No node restarts before the first fault, so its log and its counter begin together.
        evictions = observed.evictions[:count]
        violations = ["an unrecorded peer"] * (count - len(evictions))
        for eviction in evictions:
            subject = subjects.get(eviction.id_prefix)
            if not (subject and subject.conditions.get_value(eviction.time_s).is_unobserved):
                subject_name = subject.name if subject else eviction.id_prefix
                violations.append(f"{subject_name} ({eviction.reason}) by {eviction.time_s:.0f} s")
        check_result.require(
            not violations,
            f"{name} made {len(violations)} evictions by {end_s:.0f} s, first {violations[:3]}",
        )


def check_healthy_states(run: Run, check_result: CheckResult) -> None:
    """A node that has been healthy for 120 s is active with all its positions."""
    sample_times_s = defaultdict(list)
    for event in run.record.get_events("status"):
        sample_times_s[event["host"]].append(event["t"])
    for node in run.truth.nodes.values():
        times_s = [
            time_s
            for time_s in sample_times_s[node.plan["host"]]
            if node.is_healthy_throughout(time_s - SETTLING_S, time_s)
            and not _is_catch_up_blocked(run, node, time_s)
        ]
        if times_s:
            reasons = _find_inactivity_reasons(run, node, times_s, (STATUS,))
            check_result.require_with_grace(
                (STATUS,),
                partial(_is_always_active, run, node, times_s),
                f"{node.name} lacked positions, by time: {reasons}",
            )


def check_healthy_peers(run: Run, check_result: CheckResult) -> None:
    """No healthy node evicts a healthy co-holder that is dialable or has a healthy relay."""
    for node, peer_id in _list_co_holders(run):
        peer = run.truth.nodes_by_id[peer_id]
        removal_times_s = run.observations.nodes[node.name].peers[peer_id].list_times(False)
        evictions = [
            round(time_s)
            for time_s in removal_times_s
            if all(_is_undisturbed(n, time_s) for n in (node, peer))
            and not _has_lost_all_relays(run, peer, time_s)
        ]
        if peer.is_honest:
            check_result.require(not evictions, f"{node.name} evicted {peer.name} by {evictions} s")


def check_dead_peers(run: Run, check_result: CheckResult) -> None:
    """A dead co-holder is out of a healthy node's table within 60 s."""
    interval_s = run.record.sampling["inventory_interval_s"]
    for node, peer_id in _list_co_holders(run):
        peer, observed = run.truth.nodes_by_id[peer_id], run.observations.nodes[node.name]
        for kill in peer.list_actions("kill", "terminate"):
            # An inventory is read at some time of the interval that precedes its event.
            deadline_s = kill["t"] + EVICTION_S + interval_s
            time_s = next((t for t in observed.inventory_times_s if t >= deadline_s), None)
            if time_s is None or not node.is_healthy_throughout(kill["t"], time_s):
                continue
            if not any(c.is_running for c in peer.conditions.list_values(kill["t"] + 1, time_s)):
                check_result.require(
                    not observed.has_peer(peer_id, time_s),
                    f"{node.name} lists {peer.name}, dead since {kill['t']:.0f} s, at {time_s} s",
                )


def check_returned_peers(run: Run, check_result: CheckResult) -> None:
    """A co-holder is back in a node's table once both have been healthy for 120 s."""
    for node, peer_id in _list_co_holders(run):
        peer, observed = run.truth.nodes_by_id[peer_id], run.observations.nodes[node.name]
        end_s = observed.inventory_times_s[-1]
        is_healthy = all(n.is_healthy_throughout(end_s - SETTLING_S, end_s) for n in (node, peer))
        if is_healthy and peer.node_ids.get_value(end_s) == peer_id:
            check_result.require(
                observed.has_peer(peer_id, end_s), f"{node.name} lacks {peer.name} at {end_s:.0f} s"
            )


def check_withdrawn_peers(run: Run, check_result: CheckResult) -> None:
    """A co-holder whose port has been closed for 120 s is in tables only by a relay path."""
    for node, peer_id in _list_co_holders(run):
        peer, observed = run.truth.nodes_by_id[peer_id], run.observations.nodes[node.name]
        end_s = observed.inventory_times_s[-1]
        begin_s = end_s - SETTLING_S - run.record.sampling["inventory_interval_s"]
        conditions = peer.conditions.list_values(begin_s, end_s)
        is_closed = not any(condition.is_dialable for condition in conditions)
        if is_closed and node.is_healthy_throughout(begin_s, end_s):
            is_relayed = conditions[-1].has_relay_path and peer_id in observed.relayed_peer_ids
            check_result.require(
                is_relayed or not observed.has_peer(peer_id, end_s),
                f"{node.name} lists the undialable {peer.name} at {end_s:.0f} s",
            )


def check_failed_disks(run: Run, check_result: CheckResult) -> None:
    """A node whose disk hangs or fails its writes for 60 s has withdrawn all its positions."""
    for node in run.truth.nodes.values():
        counts = run.observations.nodes[node.name].status["position_count"]
        for action in node.list_actions("set_disk"):
            arguments, deadline_s = action["arguments"], action["t"] + DISK_WITHDRAWAL_S
            is_hung = arguments.get("delay_ms", 0) >= MIN_HUNG_DISK_DELAY_MS
            # The fault may end up to one sample before the deadline.
            end_s = deadline_s - run.record.sampling["status_interval_s"]
            is_lasting = len(node.conditions.list_values(action["t"] + 1, end_s)) == 1
            if (is_hung or arguments.get("fails_writes")) and is_lasting:
                check_result.require(
                    0 in counts.list_values(action["t"], deadline_s),
                    f"{node.name} kept positions until {deadline_s:.0f} s with {arguments}",
                )


def check_lookups(run: Run, check_result: CheckResult) -> None:
    """Of the lookups for groups that have been stable for 60 s, 99.9% return exactly that group."""
    mismatches = []
    for command in run.record.list_commands("verify"):
        if command["exit_status"] != 0 and get_error_code(command) != "under_replicated":
            check_result.require(False, describe_command(command))
            continue
        times_s = (command["started"] - EVICTION_S, get_end_s(command))
        for chunk in command["stdout"]["chunks"]:
            earlier_group, group = (compute_group(run, chunk["address"], t) for t in times_s)
            # A host whose log has ended may still run its nodes.
            members = map(run.truth.nodes_by_id.get, chunk["group"])
            is_known = not any(
                m and m.conditions.get_value(times_s[1]).is_unobserved for m in members
            )
            if earlier_group == group and is_known:
                check_result.case_count += 1
                if chunk["group"] != [node.node_ids.get_value(times_s[1]) for node in group]:
                    mismatches.append(f"{chunk['address'][:12]} at {command['started']:.0f} s")
    if len(mismatches) > (1 - MIN_EXACT_LOOKUP_FRACTION) * check_result.case_count:
        check_result.violations += mismatches


def _joins_without_path(run: Run, node: Node) -> bool:
    status = run.observations.nodes[node.name].status
    states, paths = status["state"], status["reachability"]
    return any(
        states.get_value(time_s) in ("syncing", "active") and paths.get_value(time_s) == "none"
        for time_s in (*states.times, *paths.times)
    )


def _has_had_nat(node: Node) -> bool:
    settings = [node.plan, *(a["arguments"] for a in node.list_actions("set_reachability"))]
    return any(setting["reachability"] == "nat" for setting in settings)


def _is_always_active(run: Run, node: Node, times_s: list[float], graces: Graces) -> bool:
    return not _find_inactivity_reasons(run, node, times_s, graces)


def _find_inactivity_reasons(
    run: Run, node: Node, times_s: list[float], graces: Graces
) -> dict[int, str]:
    status = run.observations.nodes[node.name].status
    reasons = {}
    for time_s in times_s:
        counts = status["position_count"].list_values(time_s - STATUS.bound_s, time_s)
        if counts[-1] is None:
            if STATUS not in graces or counts[-2:-1] != [node.position_count]:
                reasons[round(time_s)] = "no answer"
        elif counts[-1] != node.position_count:
            reasons[round(time_s)] = status["state_reason"].get_value(time_s)
    return reasons


def _is_catch_up_blocked(run: Run, node: Node, time_s: float) -> bool:
    """A catch-up may wait for holders on the other side of a partition."""
    if not any(run.truth.partition_counts.list_values(time_s - SETTLING_S, time_s)):
        return False
    started_s = max(a["t"] for a in node.list_actions("start") if a["t"] < time_s)
    counts = run.observations.nodes[node.name].status["position_count"]
    activations_s = counts.list_times(node.position_count)
    return not any(started_s < activation_s <= time_s for activation_s in activations_s)


def _is_undisturbed(node: Node, time_s: float) -> bool:
    """Whether the node is healthy, and had no fault in the last SETTLING_S seconds."""
    return node.is_healthy_throughout(_get_settling_begin_s(node, time_s), time_s)


def _get_settling_begin_s(node: Node, time_s: float) -> float:
    started_s = min((action["t"] for action in node.list_actions("start")), default=0)
    return float(max(started_s + 1, time_s - SETTLING_S))


def _has_lost_all_relays(run: Run, node: Node, time_s: float) -> bool:
    """Whether all relays of a route of the last SETTLING_S seconds were unusable at one time."""
    begin_s = time_s - SETTLING_S
    nodes = {"{address}:{port}".format(**n.plan["advertise"]): n for n in run.truth.nodes.values()}
    for route in run.observations.nodes[node.name].status["relays"].list_values(begin_s, time_s):
        if route and nodes.keys() >= set(route):
            relays = [nodes[endpoint] for endpoint in route]
            change_times_s = {max(t, begin_s) for relay in relays for t in relay.conditions.times}
            if any(
                all(_is_unusable_relay(relay, t, time_s) for relay in relays)
                for t in change_times_s
                if t <= time_s
            ):
                return True
    return False


def _is_unusable_relay(relay: Node, time_s: float, sample_s: float) -> bool:
    """Whether it had a fault in RELAY_RENEWAL_S before time_s that has not settled by sample_s."""
    begin_s = max(_get_settling_begin_s(relay, sample_s), time_s - RELAY_RENEWAL_S)
    return begin_s <= time_s and not all(
        condition.is_online
        and condition.is_dialable
        and not condition.is_revoked
        and not condition.has_changed_link
        for condition in relay.conditions.list_values(begin_s, time_s)
    )


def _list_undialable_nodes(run: Run) -> list[Node]:
    return [node for node in run.truth.nodes.values() if not node.was_dialable]


def _get_undialable_status(run: Run) -> tuple[str, str]:
    """Returns the status field in which an undialable node reports that, and its value."""
    if run.parameters.allows_relayed_nodes:
        return "reachability", "relayed"
    return "state", "unreachable"


def _list_co_holders(run: Run) -> Iterator[tuple[Node, str]]:
    """Yields each honest node with each listed peer of its section or of its positions' groups.

    Only such peers are certain to belong in the table: a full bucket may replace any other.
    """
    nodes, layout = run.truth.nodes_by_id, run.parameters.layout
    sections = {node_id: layout.get_section(get_prefix(node_id)) for node_id in nodes}
    for node_id, node in nodes.items():
        listed_ids = run.observations.nodes[node.name].peers.keys()
        if not listed_ids or not node.is_honest or len(node.node_ids.values) > 2:
            continue
        neighbor_ids = {
            i for i in listed_ids if layout.slot_count and sections.get(i) == sections[node_id]
        }
        for position in layout.compute_positions(node_id, node.position_count):
            ranking = run.placement.rank_nodes(position)
            reachable_ids = (i for i in ranking if nodes[i].was_reachable)
            member_ids = select_distinct_domains(reachable_ids, lambda i: nodes[i].get_domain(0))
            neighbor_ids.update(islice(member_ids, run.parameters.group_size))
        yield from ((node, peer_id) for peer_id in sorted(neighbor_ids & listed_ids))
