"""Combines the hosts' outputs into the run directory that the checker reads."""

import json
import lzma
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from testbed.host import EVENT_FILE_NAME
from testbed.log_mirror import get_mirror_path
from testbed.plan import Plan
from testbed.product import LEDGER_DATABASE_NAME, NETWORK_FILE_NAME

FORMAT_VERSION = 4

Event = dict[str, Any]


def merge_outputs(plan: Plan, host_outputs: Sequence[Path], run_directory: Path) -> list[str]:
    """`host_outputs` are in the order of the hosts. Returns why the run is invalid, if it is."""
    run_directory.mkdir(parents=True, exist_ok=True)
    events = [
        event | {"host": index}
        for index, directory in enumerate(host_outputs)
        for event in _read_events(directory, get_mirror_path(host_outputs[plan.ledger.host], index))
    ]
    start_time = min((e["start_time"] for e in events if e["kind"] == "host_ready"), default=0)
    events += _list_host_losses(plan, events, start_time)
    events.sort(key=lambda event: float(event["t"]))
    invalid_reasons = _list_invalid_reasons(plan, events)
    with (run_directory / EVENT_FILE_NAME).open("w") as file:
        for event in events:
            times = {k: round(event[k] - start_time, 3) for k in ("t", "started") if k in event}
            print(json.dumps(event | times), file=file)
    for name in (NETWORK_FILE_NAME, LEDGER_DATABASE_NAME):
        if (path := host_outputs[plan.ledger.host] / name).exists():
            shutil.copy(path, run_directory)
    (run_directory / "plan.json").write_text(plan.format_json())
    summary = {
        "version": FORMAT_VERSION,
        "start_time": start_time,
        "valid": not invalid_reasons,
        "invalid_reasons": invalid_reasons,
    }
    (run_directory / "run.json").write_text(json.dumps(summary, indent=2))
    return invalid_reasons


def _read_events(directory: Path, mirror_path: Path) -> list[Event]:
    """Reads the longest copy. Unless the host has finished, its last line may be partial."""
    path = directory / EVENT_FILE_NAME
    compressed_path = path.with_suffix(".jsonl.xz")
    copies = [copy.read_bytes() for copy in (path, mirror_path) if copy.exists()]
    if compressed_path.exists():
        copies.append(lzma.decompress(compressed_path.read_bytes()))
    content = max(copies, key=len, default=b"")
    return [json.loads(line) for line in content.split(b"\n")[:-1]]


def _list_host_losses(plan: Plan, events: Sequence[Event], start_time: float) -> list[Event]:
    """A host whose log is incomplete counts as lost from its last event on."""
    last_events = {event["host"]: event for event in events}
    return [
        {"t": last_events.get(host, {"t": start_time})["t"], "kind": "host_lost", "host": host}
        for host in range(max(1, len(plan.hosts)))
        if host not in last_events or last_events[host]["kind"] != "host_finished"
    ]


def _list_invalid_reasons(plan: Plan, events: Sequence[Event]) -> list[str]:
    reasons = [f"host {e['host']}: {e['reason']}" for e in events if e["kind"] == "invalid"]
    lost_hosts = {event["host"] for event in events if event["kind"] == "host_lost"}
    required_hosts = {plan.ledger.host, *(c.host for c in (*plan.clients, *plan.verifiers))}
    if hosts := sorted(lost_hosts & required_hosts):
        reasons.append(f"hosts {hosts}, which have the ledger or clients, did not finish")
    ready_events = [event for event in events if event["kind"] == "host_ready"]
    if {event["plan_sha256"] for event in ready_events} - {plan.compute_digest()}:
        reasons.append("a host ran another plan: the scenario or the arguments differ")
    if len({event["start_time"] for event in ready_events}) > 1:
        reasons.append("the hosts' start times differ")
    return reasons
