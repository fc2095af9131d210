"""Runs the smoke scenario on the product, then falsifies its record to see each check fail."""

import hashlib
import json
import os
import shutil
import sqlite3
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from checker.accounts import Payment
from checker.copies import has_reachable_copy
from checker.goodput import Window
from checker.ground_truth import compute_planned_id
from checker.record import Record, RecordError, get_end_s
from checker.report import CHECKS, create_report, run_check
from checker.run import Run
from checker.series import Series
from checker.tests.falsifications import (
    FALSIFICATIONS,
    fail_read_after_faults,
    fail_read_beside_destroyed_chunk,
    forbid_relayed_nodes,
    leave_one_copy,
    lose_copies,
    lose_host,
    repeat_upload,
    verify_with_signers_as_holders,
)
from testbed.plan import ID_PREFIX_LENGTH
from testbed.segments import list_intact_records

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the test bed needs root")

REPOSITORY = Path(__file__).parents[3]


def run_module(*words):
    environment = os.environ | {"PYTHONPATH": "tests"}
    # The promises have deadlines, so tests that run in parallel must not starve the nodes.
    command = ["nice", "-n", "-10", sys.executable, "-m", *words]
    return subprocess.run(command, cwd=REPOSITORY, env=environment)


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("smoke")
    run_module("testbed", "run", "tests/scenarios/smoke.toml", "--output", directory)
    yield directory
    shutil.rmtree(directory / "work")


@pytest.fixture
def copied_directory(run_directory, tmp_path):
    """The record without `work/`, as a run on many hosts leaves it."""
    return shutil.copytree(run_directory, tmp_path / "run", ignore=shutil.ignore_patterns("work"))


def test_product_passes_every_check(run_directory):
    exit_status = run_module("checker", run_directory).returncode
    report = json.loads((run_directory / "report.json").read_text())
    assert {name: report["checks"][name] for name in report["failed_checks"]} == {}
    # Other tests load the machine, so the shaper may add latency, which exempts no violation.
    assert all("shaper was saturated" in reason for reason in report["invalid_reasons"])
    assert exit_status == (1 if report["invalid_reasons"] else 0)
    assert (run_directory / "timeline.png").stat().st_size > 0


def test_checks_of_stores_are_not_exercised_without_work_directory(copied_directory):
    assert run_check(Run(Record(copied_directory)), "P1.stored").status == "not_exercised"


def test_emptied_segments_are_found(run_directory, copied_directory):
    for path in run_directory.glob("work/*/*/chunks"):
        (copied_directory / path.relative_to(run_directory)).mkdir(parents=True)
    record = Record(copied_directory)
    repeat_upload(record)
    verify_with_signers_as_holders(record)
    run = Run(record)
    for name in ("P1.stored", "P1.repeated_receipts", "P1.verified_holders", "P3.stores"):
        assert run_check(run, name).status == "failed"


@pytest.mark.parametrize(
    ("name", "statement"),
    [
        ("P4.rows", "UPDATE payments SET price = price + 1"),
        ("P4.stored_rows", "DELETE FROM payments"),
        ("P4.books", "UPDATE journal SET amount = 2 * amount WHERE kind = 'payment'"),
    ],
)
def test_falsified_accounts_fail(copied_directory, name, statement):
    with sqlite3.connect(copied_directory / "ledger.sqlite") as database:
        database.execute(statement)
    assert run_check(Run(Record(copied_directory)), name).status == "failed"


@pytest.mark.parametrize(("name", "falsify"), FALSIFICATIONS)
def test_falsified_record_fails(copied_directory, name, falsify):
    record = Record(copied_directory)
    falsify(record)
    assert run_check(Run(record), name).status == "failed"


@pytest.mark.parametrize(
    ("faults", "is_repair_required"),
    [
        ([("set_reachability", {"reachability": "drop"})], True),
        ([("set_link", {}), ("set_disk", {"delay_ms": 500})], True),
        ([("set_disk", {"is_full": True}), ("set_disk", {})], True),
        ([("kill", {})], False),
    ],
    ids=["undialable", "slow", "once_full", "dead"],
)
def test_repair_is_required_while_one_holder_is_alive(copied_directory, faults, is_repair_required):
    record = Record(copied_directory)
    run = Run(record)
    chunk, holder = next(
        (chunk, node)
        for chunk in run.chunks.values()
        for node in run.list_honest_signers(chunk.evidence[0])
        if node.was_dialable and node.actions == node.list_actions("start")
    )
    leave_one_copy(record, chunk.address, holder.name)
    forbid_relayed_nodes(record)  # Otherwise an undialable holder is still reachable.
    for operation, arguments in faults:
        action = {"kind": "action", "target": holder.name, "t": 200, "started": 200}
        action |= {"operation": operation, "arguments": arguments}
        record.get_events("action").append(action)
    violations = run_check(Run(record), "P3.repair").violations
    assert any(str(chunk) in violation for violation in violations) == is_repair_required


def test_undecided_check_fails_the_run(copied_directory):
    record = Record(copied_directory)
    lose_copies(record)
    record.get_events("inventory")[-1]["t"] -= 600
    report = create_report(Run(record))
    assert report["checks"]["P3.repair"]["status"] == "undecided"
    assert "P3.repair" in report["failed_checks"]


def test_required_check_without_evidence_fails_the_run(copied_directory):
    record = Record(copied_directory)
    record.summary["valid"] = True
    record.plan["scenario"]["required_checks"] = ["P5.*"]
    report = create_report(Run(record))
    assert (report["result"], report["failed_checks"]) == ("failed", ["P5.goodput"])


@pytest.mark.parametrize("target", ["node-0", "ledger", "network", "live-0"])
def test_unknown_action_is_refused(copied_directory, target):
    record = Record(copied_directory)
    record.get_events("action")[-1].update(target=target, operation="unplug")
    with pytest.raises(RecordError, match=f"'unplug' on {target}"):
        Run(record)


def test_status_samples_identify_nodes_whose_start_was_missed(copied_directory):
    record = Record(copied_directory)
    expected_ids = {event["node_id"] for event in record.get_events("node_started")}
    record.get_events("node_started").clear()
    assert Run(record).truth.nodes_by_id.keys() == expected_ids


def test_destroyed_chunk_exempts_a_read_that_names_it(copied_directory):
    record = Record(copied_directory)
    fail_read_beside_destroyed_chunk(record, chunk_index=0)
    assert run_check(Run(record), "P1.retrievable").status == "passed"


def test_report_counts_the_uses_of_a_grace_period(copied_directory):
    record = Record(copied_directory)
    fail_read_after_faults(("set_reachability", {"reachability": "drop"}), time_s=230)(record)
    run = Run(record)
    report = create_report(run)
    assert report["checks"]["P1.retrievable"]["status"] == "passed"
    assert report["checks"]["P1.retrievable"]["grace_counts"] == {"handoff": 1}
    # The falsification forbids relays, so a chunk with only relayed holders needs the period too.
    chunk_count = report["checks"]["P1.handoff"]["grace_counts"].get("handoff", 0)
    assert chunk_count <= sum(
        not all(
            has_reachable_copy(run, address, time_s)
            for time_s in run.observations.round_times_s
            if time_s > chunk.saved_s + record.sampling["inventory_interval_s"]
        )
        for address, chunk in run.chunks.items()
    )
    assert report["grace_periods"]["handoff"] == {"bound_s": 180, "case_count": 1 + chunk_count}


def test_earlier_overload_exempts_no_failed_upload(copied_directory, monkeypatch):
    record = Record(copied_directory)
    put = record.list_commands("put")[-1]
    put["exit_status"] = 75
    for age_s, expected_status in ((20, "passed"), (40, "failed")):
        windows = [Window(int(get_end_s(put)) - age_s, 0, is_overloaded=True)]
        monkeypatch.setattr("checker.checks.progress.list_windows", lambda _, w=windows: w)
        assert run_check(Run(record), "P5.success").status == expected_status


def test_unfinished_upload_that_paid_for_a_variant_fails(run_directory):
    record = Record(run_directory)
    receipts = record.list_commands("receipts")[0]
    record.get_events("command").remove(receipts)
    run = Run(record)
    assert run_check(run, "P4.content").status == "passed"

    address = receipts["stdout"]["chunks"][0]["address"]
    path = run_directory / "work" / next(p for p, store in run.stores.items() if address in store)
    payload = next(item.payload for item in list_intact_records(path) if item.address == address)
    key = hashlib.sha256(b"larkspur variant\x01").hexdigest()
    command = ["openssl", "enc", "-aes-256-ctr", "-K", key, "-iv", "00" * 16]
    variant = subprocess.check_output(command, input=bytes(payload))
    payment = Payment(hashlib.sha256(variant).hexdigest(), price=1000, journal_id=0)
    run.payments_by_client[receipts["client"]].append(payment)
    assert run_check(run, "P4.content").status == "failed"


def test_overpriced_payment_of_an_unsaved_chunk_fails(copied_directory):
    with sqlite3.connect(copied_directory / "ledger.sqlite") as database:
        database.execute(
            "UPDATE payments SET address = zeroblob(32), price = 136"
            " WHERE address = (SELECT min(address) FROM payments)"
        )
    check_result = run_check(Run(Record(copied_directory)), "P4.agreed_price")
    assert "chunk 000000000000 cost {136}" in check_result.violations[0]


@pytest.mark.parametrize("time_s", [500, 800])
def test_late_loss_of_a_host_hides_no_missed_repair(copied_directory, time_s):
    record = Record(copied_directory)
    lose_copies(record)
    lose_host(record, "node-0", time_s)
    assert run_check(Run(record), "P3.repair").status == "failed"


@pytest.mark.parametrize("time_s", [0, 134])
def test_lost_host_fails_no_promise_of_its_receipts(copied_directory, time_s):
    record = Record(copied_directory)
    lose_host(record, "node-0", time_s)
    report = create_report(Run(record))
    assert report["host_faults"] == [{"kind": "host_lost", "host": 1, "t": time_s}]
    checks = [check for name, check in report["checks"].items() if name.startswith(("P1", "P4"))]
    assert [check["violations"] for check in checks if check["violations"]] == []


def test_seed_fixes_the_node_ids(copied_directory):
    record = Record(copied_directory)
    first_ids = {e["target"]: e["node_id"] for e in reversed(record.get_events("node_started"))}
    plan = record.plan
    assert first_ids == {node["name"]: compute_planned_id(plan, node) for node in plan["nodes"]}


def test_record_has_the_subject_of_each_counted_eviction(copied_directory):
    run = Run(Record(copied_directory))
    nodes = run.observations.nodes.values()
    assert all(len(node.evictions) >= node.get_maximum("eviction_count") for node in nodes)
    subjects = {eviction.id_prefix for node in nodes for eviction in node.evictions}
    assert subjects
    assert subjects <= {node_id[:ID_PREFIX_LENGTH] for node_id in run.truth.nodes_by_id}


@pytest.mark.parametrize(
    ("loss_s", "subject_indexes", "eviction_count", "expected_status"),
    [
        (0, [0], 1, "passed"),
        (10, [0, 0], 2, "passed"),
        (10, [0, 2], 2, "failed"),
        (10, [0], 2, "failed"),
        (10, [2, 0], 1, "failed"),
        (30, [0], 1, "failed"),
    ],
    ids=["no_log", "lost", "live_peer", "unrecorded", "counted_first", "before_loss"],
)
def test_lost_host_exempts_only_evictions_of_its_nodes(
    copied_directory, loss_s, subject_indexes, eviction_count, expected_status
):
    record = Record(copied_directory)
    lose_host(record, "node-0", loss_s)
    node_ids = [compute_planned_id(record.plan, record.plan["nodes"][i]) for i in subject_indexes]
    evictions = [[node_id[:ID_PREFIX_LENGTH], "silent"] for node_id in node_ids]
    record.get_events("evictions").insert(0, {"t": 20, "nodes": {"node-1": evictions}})
    for event in record.get_events("status"):
        if event["t"] >= 20:
            event["changes"].setdefault("node-1", {})["eviction_count"] = eviction_count
    assert run_check(Run(record), "liveness.evictions").status == expected_status


@pytest.mark.parametrize(
    ("changes", "recovery_age_s", "expected_status"),
    [
        ({}, 0, "passed"),
        ({}, 11, "failed"),
        ({"is_refusal": False}, 0, "failed"),
        ({"price": 500}, 0, "failed"),
        ({"expiry_unix_time_s": 0}, 11, "failed"),
    ],
    ids=["full_disk", "recovered_disk", "no_refusal", "below_ceiling", "expired"],
)
def test_only_a_full_disk_justifies_a_refusal(
    copied_directory, changes, recovery_age_s, expected_status
):
    run = Run(Record(copied_directory))
    chunk = next(chunk for chunk in run.chunks.values() if chunk.evidence[0].quotes)
    quotes = chunk.evidence[0].quotes
    beacon_s = quotes[0].expiry_unix_time_s - 600 - run.record.summary["start_time"]
    assert 0 < beacon_s <= chunk.saved_s
    refusal = replace(quotes[0], price=run.parameters.price_ceiling, is_refusal=True)
    quotes[0] = replace(refusal, **changes)
    node = run.truth.nodes_by_id[refusal.node_id]
    node.conditions = Series(replace(node.conditions.values[1], has_full_disk=True))
    node.change_condition(beacon_s - recovery_age_s, has_full_disk=False)
    assert run_check(run, "P4.surplus_price").status == expected_status


def test_every_check_is_documented():
    text = (REPOSITORY / "docs/testing/promises.md").read_text()
    assert [name for name in CHECKS if f"`{name}`" not in text] == []
