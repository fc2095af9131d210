"""What `P1.group` and `P1.handoff` infer from the times of one node's samples."""

from collections import defaultdict
from types import SimpleNamespace

import pytest

from checker.checks.saved import find_earliest_arrival_s
from checker.chunks import Chunk, Evidence
from checker.ground_truth import Node
from checker.groups import CommonView
from checker.observations import Observations
from checker.report import run_check
from checker.series import Series
from checker.tests.test_rules import PARAMETERS

ADDRESS = "ab" * 32
PAID_S = 20
SAVED_S = 101


def create_run(inventory_times_s, listed_s, sample_duration_s=5):
    """The only node is healthy, has signed for `ADDRESS`, and lists it from `listed_s`."""
    plan = {"name": "signer", "behavior": None, "position_count": 1, "reachability": "dialable"}
    node = Node(plan | {"host": 0, "listen": {"address": "10.0.0.1"}}, PARAMETERS)
    node.change_condition(0, is_running=True)
    events = defaultdict(list)
    events["inventory"] = [
        {
            "started": time_s - sample_duration_s,
            "t": time_s,
            "nodes": {"signer": {"chunks_added": [ADDRESS] * (time_s == listed_s)}},
        }
        for time_s in inventory_times_s
    ]
    sampling = {"inventory_interval_s": 5, "status_interval_s": 5}
    record = SimpleNamespace(sampling=sampling, get_events=events.__getitem__)
    return SimpleNamespace(
        record=record,
        observations=Observations(record),
        truth=SimpleNamespace(nodes={"signer": node}),
        chunks={ADDRESS: Chunk(ADDRESS, "upload", "client", PAID_S, evidence=[Evidence(SAVED_S)])},
        list_honest_signers=lambda _: [node],
    )


@pytest.mark.parametrize(
    ("rollback_s", "expected_s"),
    [(10, 190), (22, PAID_S), (103, 95), (250, 190)],
    ids=["before_payment", "just_after_payment", "before_listing", "after_listing"],
)
def test_arrival_is_bounded_by_the_inventories_before_a_rollback(rollback_s, expected_s):
    run = create_run(range(5, 300, 5), listed_s=200)
    node = run.truth.nodes["signer"]
    node.actions.append({"operation": "restore_disk", "started": rollback_s, "t": rollback_s})
    assert find_earliest_arrival_s(run, node, ADDRESS, PAID_S) == expected_s


@pytest.mark.parametrize(("sample_duration_s", "expected_s"), [(1, 149), (60, 90)])
def test_arrival_is_bounded_by_the_start_of_the_previous_inventory(sample_duration_s, expected_s):
    run = create_run([150, 220], 220, sample_duration_s)
    assert find_earliest_arrival_s(run, run.truth.nodes["signer"], ADDRESS, PAID_S) == expected_s


@pytest.mark.parametrize(
    ("samples", "expected_rank"),
    [
        ([(30, 31, 1), (62, 63, 1), (65, 66, 0)], 1),
        ([(30, 31, 1), (35, 90, 1), (95, 96, 1)], 1),
        ([(30, 31, 1), (35, 90, 0)], 0),
        ([(30, 31, 1), (35, 90, 1), (95, 96, 0)], 0),
    ],
)
def test_node_refutes_a_rank_only_between_two_active_samples(samples, expected_rank):
    run = create_run([], None)
    run.record.get_events("status").extend(
        {
            "host": 0,
            "started": started_s,
            "t": time_s,
            "changes": {"signer": {"running": True, "error": None, "position_count": count}},
        }
        for started_s, time_s, count in samples
    )
    run.observations = Observations(run.record)
    node = run.truth.nodes["signer"]
    node.node_ids.append(0, "nearer")
    run.truth = SimpleNamespace(
        nodes_by_id={"nearer": node, "farther": Node(node.plan | {"name": "other"}, PARAMETERS)},
        partition_counts=Series(0),
    )
    run.placement = SimpleNamespace(rank_nodes=lambda _: ["nearer", "farther"])
    assert CommonView(run, ADDRESS, 50, 60).compute_min_rank("farther") == expected_rank


@pytest.mark.parametrize(
    ("inventory_times_s", "listed_s", "expected_status"),
    [
        ([100, 116, 121], 121, "passed"),
        ([100, 116, 121, 126], 126, "failed"),
        ([100, 105, 110, 115], 115, "failed"),
        ([100, 400], None, "not_exercised"),
    ],
)
def test_handoff_skips_only_the_inventory_that_overlaps_the_save(
    inventory_times_s, listed_s, expected_status
):
    run = create_run(inventory_times_s, listed_s)
    assert run_check(run, "P1.handoff").status == expected_status
