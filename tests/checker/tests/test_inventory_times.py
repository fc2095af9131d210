"""What `P1.group` and `P1.handoff` infer from the times of one signer's inventories."""

from collections import defaultdict
from types import SimpleNamespace

import pytest

from checker.checks.saved import find_earliest_arrival_s
from checker.chunks import Chunk, Evidence
from checker.ground_truth import Node
from checker.observations import Observations
from checker.report import run_check
from checker.tests.test_rules import PARAMETERS

ADDRESS = "ab" * 32
PAID_S = 20
SAVED_S = 101


def create_run(inventory_times_s, listed_s):
    """The only node is healthy, has signed for `ADDRESS`, and lists it from `listed_s`."""
    plan = {"name": "signer", "behavior": None, "position_count": 1, "reachability": "dialable"}
    node = Node(plan | {"listen": {"address": "10.0.0.1"}}, PARAMETERS)
    node.change_condition(0, is_running=True)
    events = defaultdict(list)
    events["inventory"] = [
        {"t": time_s, "nodes": {"signer": {"chunks_added": [ADDRESS] * (time_s == listed_s)}}}
        for time_s in inventory_times_s
    ]
    record = SimpleNamespace(sampling={"inventory_interval_s": 5}, get_events=events.__getitem__)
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
