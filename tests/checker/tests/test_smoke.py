"""Runs the smoke scenario on the product, then falsifies its record to see each check fail."""

import json
import os
import shutil
import sqlite3
import subprocess
import sys
from itertools import pairwise
from pathlib import Path

import pytest

from checker.record import Record
from checker.report import CHECKS, run_check
from checker.run import Run

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the test bed needs root")

REPOSITORY = Path(__file__).parents[3]
# The scenario has no evidence for these, or only by chance.
OPTIONAL_CHECKS = {
    "admission.withdrawal",
    "admission.withdrawn_peers",
    "liveness.failed_disks",
    "lookups.exact",
    "P1.group",
    "P1.power_loss",
    "P1.repeated_receipts",
    "P1.verified_holders",
    "P2.errors",
    "P3.restart_traffic",
    "P3.standbys",
    "P4.repeated_put",
    "P5.goodput",
}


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
    unpassed = {name for name, check in report["checks"].items() if check["status"] != "passed"}
    assert unpassed <= OPTIONAL_CHECKS
    # Other tests load the machine, so the shaper may add latency, which excuses no violation.
    assert all("shaper was saturated" in reason for reason in report["invalid_reasons"])
    assert all(check["violation_count"] == 0 for check in report["checks"].values())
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
def test_falsified_books_fail(copied_directory, name, statement):
    with sqlite3.connect(copied_directory / "ledger.sqlite") as database:
        database.execute(statement)
    assert run_check(Run(Record(copied_directory)), name).status == "failed"


def get_first_chunk(record):
    return record.list_commands("receipts")[0]["stdout"]["chunks"][0]


def update_command(operation, **fields):
    return lambda record: record.list_commands(operation)[-1].update(fields)


def update_statuses(**fields):
    def update(record):
        for change in record.get_events("status")[-1]["changes"].values():
            change.update(fields)

    return update


def update_inventories(function):
    def update(record):
        for event in record.get_events("inventory"):
            for inventory in event["nodes"].values():
                function(record, inventory)

    return update


def update_output(operation, **fields):
    return lambda record: record.list_commands(operation)[-1]["stdout"].update(fields)


def repeat_upload(record):
    """The repetition reports the first run's payments again, and gets the same receipts."""
    receipts = record.list_commands("receipts")[0]
    put = next(put for put in record.list_commands("put") if put["upload"] == receipts["upload"])
    record.get_events("command").append(put | {"operation": "repeated_put"})
    record.get_events("command").append(receipts | {"operation": "repeated_receipts"})


def verify_with_signers_as_holders(record):
    receipts = record.list_commands("receipts")[0]
    chunks = [
        chunk | {"group": [], "holders": [receipt["node_id"] for receipt in chunk["receipts"]]}
        for chunk in receipts["stdout"]["chunks"]
    ]
    output = {"chunks": chunks, "under_replicated_count": 0}
    record.get_events("command").append(receipts | {"operation": "verify", "stdout": output})


def hide_missing_member(record):
    verify_with_signers_as_holders(record)
    record.list_commands("verify")[0]["stdout"]["chunks"][0]["group"] = ["absent member"]


def hang_read(record):
    read = next(read for read in record.list_commands("cat") if read["client"] in record.clients)
    read.update(elapsed_s=200, exit_status=-9, killed_by="timeout")


def delay_upload(record):
    record.list_commands("put")[0].update(elapsed_s=300, delay_times_s=[])


def forge_receipt(record):
    get_first_chunk(record)["receipts"][0]["signature"] = "00" * 64


def repeat_receipt(record):
    chunk = get_first_chunk(record)
    chunk["receipts"] = chunk["receipts"][:1] * 3


def keep_two_quotes(record):
    for command in record.list_commands("receipts"):
        for chunk in command["stdout"]["chunks"]:
            del chunk["quotes"][2:]


def activate_nodes_early(record):
    """Only active nodes refute a rank, and load delays their activation."""
    for event in record.get_events("status"):
        for change in event["changes"].values():
            change["position_count"] = record.parameters.position_count


def take_receipts_of_other_chunks(record):
    activate_nodes_early(record)
    for command in record.list_commands("receipts"):
        chunks = command["stdout"]["chunks"]
        for chunk, other in pairwise(chunks):
            chunk["receipts"] = other["receipts"]


def lose_store_with_power(record):
    """Every node has an empty store after a power loss at the end of the run."""
    for started in list(record.get_events("node_started")):
        record.get_events("node_started").append(started | {"t": 202, "chunks": []})
        for time_s, operation in ((200, "drop_unsynced_writes"), (201, "start")):
            action = {"kind": "action", "target": started["target"], "operation": operation}
            details = {"t": time_s, "started": time_s, "arguments": {}, "result": {"snapshot": ""}}
            record.get_events("action").append(action | details | {"fault_index": 0})


def debit_twice(record):
    record.list_commands("wallet_balance")[0]["stdout"]["balance"] -= 100


def lose_copies(record):
    record.get_events("inventory")[-1]["t"] += 600
    for inventory in list(record.get_events("inventory")[-1]["nodes"].values())[::2]:
        inventory["chunks_removed"] = [
            a for e in record.get_events("saved") for a in e["addresses"]
        ]


def lose_copies_of_stable_groups(record):
    activate_nodes_early(record)
    lose_copies(record)


def copy_everywhere(record):
    activate_nodes_early(record)
    for inventory in record.get_events("inventory")[-1]["nodes"].values():
        inventory["chunks_added"] = record.get_events("saved")[-1]["addresses"]


def admit_undialable_node(record, inventory):
    node = next(node for node in record.plan["nodes"] if node["reachability"] == "drop")
    inventory["undialable_peers"] = ["{address}:{port}".format(**node["advertise"])]


def evict_all_peers(record):
    peers = [[event["node_id"], ""] for event in record.get_events("node_started")]
    for inventory in record.get_events("inventory")[-1]["nodes"].values():
        inventory["peers_removed"] = peers


def count_early_eviction(record):
    for event in record.get_events("status"):
        event["changes"].setdefault("node-0", {})["eviction_count"] = 1


def add_unnoticed_fault(record, operation, **arguments):
    action = {"kind": "action", "target": "node-0", "operation": operation}
    details = {"t": 10, "started": 9, "arguments": arguments, "fault_index": 0}
    record.get_events("action").append(action | details)


def close_port_unnoticed(record):
    add_unnoticed_fault(record, "set_reachability", reachability="drop")


def keep_undialable_peer(record):
    close_port_unnoticed(record)
    record.get_events("inventory")[-1]["t"] += 600


def hang_disk_unnoticed(record):
    activate_nodes_early(record)
    add_unnoticed_fault(record, "set_disk", delay_ms=60_000)


def exit_unplanned(record):
    event = {"kind": "unplanned_exit", "t": 130, "target": "node-0", "exit_status": -6}
    record.get_events("unplanned_exit").append(event | {"log_tail": ""})


FALSIFICATIONS = [
    ("P1.receipts", forge_receipt),
    ("P1.receipts", repeat_receipt),
    ("P1.receipts", take_receipts_of_other_chunks),
    ("P1.group", take_receipts_of_other_chunks),
    ("P1.power_loss", lose_store_with_power),
    ("P1.retrievable", update_command("get", exit_status=75)),
    ("P1.deletions", lose_copies),
    ("P1.verified_holders", hide_missing_member),
    ("P1.catalog", update_output("catalog", entries=[])),
    ("P2.endings", hang_read),
    ("P2.bytes", update_command("get", output_sha256="00")),
    ("P2.bytes", update_command("cat", output_sha256="00")),
    ("P2.errors", update_command("get", exit_status=1, stdout={"error": {"code": "not_found"}})),
    ("P3.repair", lose_copies),
    ("P3.repair_120_s", lose_copies),
    ("P3.standbys", lose_copies_of_stable_groups),
    ("P3.destinations", copy_everywhere),
    ("P4.debits", debit_twice),
    ("P4.reported_amounts", update_output("put", paid_amount=10**9)),
    ("P4.repeated_put", repeat_upload),
    ("P4.agreed_price", keep_two_quotes),
    ("P5.endings", update_command("put", exit_status=-9, killed_by="timeout")),
    ("P5.success", update_command("put", exit_status=75)),
    ("P5.silence", update_command("put", stderr_times_s=[], elapsed_s=11)),
    ("P5.delay_reasons", delay_upload),
    ("P5.sent_bytes", update_output("put", sent_bytes=100 << 20)),
    ("admission.tables", update_inventories(admit_undialable_node)),
    ("admission.states", update_statuses(state="active")),
    ("admission.withdrawal", close_port_unnoticed),
    ("admission.withdrawn_peers", keep_undialable_peer),
    ("liveness.evictions", count_early_eviction),
    ("liveness.active", update_statuses(position_count=0)),
    ("liveness.healthy_peers", evict_all_peers),
    ("liveness.dead_peers", update_inventories(lambda _, item: item.pop("peers_removed", None))),
    ("liveness.returned_peers", evict_all_peers),
    ("liveness.failed_disks", hang_disk_unnoticed),
    ("resources.node_memory", update_statuses(peak_rss_kib=65 * 1024)),
    ("resources.client_memory", update_command("put", peak_rss_kib=513 * 1024)),
    ("resources.exits", exit_unplanned),
]


@pytest.mark.parametrize(("name", "falsify"), FALSIFICATIONS)
def test_falsified_record_fails(copied_directory, name, falsify):
    record = Record(copied_directory)
    falsify(record)
    assert run_check(Run(record), name).status == "failed"


def test_every_check_is_documented():
    text = (REPOSITORY / "docs/testing/promises.md").read_text()
    assert [name for name in CHECKS if f"`{name}`" not in text] == []
