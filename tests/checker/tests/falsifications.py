"""Edits of the smoke scenario's record, each of which breaks a promise."""

from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise
from typing import Any

from checker.record import Json, Record

Falsification = Callable[[Record], object]


def get_first_chunk(record: Record) -> Any:
    return record.list_commands("receipts")[0]["stdout"]["chunks"][0]


def update_command(operation: str, **fields: object) -> Falsification:
    return lambda record: record.list_commands(operation)[-1].update(fields)


def update_statuses(**fields: object) -> Falsification:
    def update(record: Record) -> None:
        for change in record.get_events("status")[-1]["changes"].values():
            change.update(fields)

    return update


def update_inventories(function: Callable[[Record, Json], object]) -> Falsification:
    def update(record: Record) -> None:
        for event in record.get_events("inventory"):
            for inventory in event["nodes"].values():
                function(record, inventory)

    return update


def update_output(operation: str, **fields: object) -> Falsification:
    return lambda record: record.list_commands(operation)[-1]["stdout"].update(fields)


def repeat_upload(record: Record) -> None:
    """The repetition reports the first run's payments again, and gets the same receipts."""
    receipts = record.list_commands("receipts")[0]
    put = next(put for put in record.list_commands("put") if put["upload"] == receipts["upload"])
    record.get_events("command").append(put | {"operation": "repeated_put"})
    record.get_events("command").append(receipts | {"operation": "repeated_receipts"})


def verify_with_signers_as_holders(record: Record) -> None:
    receipts = record.list_commands("receipts")[0]
    chunks = [
        chunk | {"group": [], "holders": [receipt["node_id"] for receipt in chunk["receipts"]]}
        for chunk in receipts["stdout"]["chunks"]
    ]
    output = {"chunks": chunks, "under_replicated_count": 0}
    record.get_events("command").append(receipts | {"operation": "verify", "stdout": output})


def hide_missing_member(record: Record) -> None:
    verify_with_signers_as_holders(record)
    record.list_commands("verify")[0]["stdout"]["chunks"][0]["group"] = ["absent member"]


def hang_read(record: Record) -> None:
    read = next(read for read in record.list_commands("cat") if read["client"] in record.clients)
    read.update(elapsed_s=200, exit_status=-9, killed_by="timeout")


def delay_upload(record: Record) -> None:
    record.list_commands("put")[0].update(elapsed_s=300, progress=[])


def forge_receipt(record: Record) -> None:
    get_first_chunk(record)["receipts"][0]["signature"] = "00" * 64


def repeat_receipt(record: Record) -> None:
    chunk = get_first_chunk(record)
    chunk["receipts"] = chunk["receipts"][:1] * 3


def keep_two_quotes(record: Record) -> None:
    for command in record.list_commands("receipts"):
        for chunk in command["stdout"]["chunks"]:
            del chunk["quotes"][2:]


def activate_nodes_early(record: Record) -> None:
    """Only active nodes refute a rank, and load delays their activation."""
    for event in record.get_events("status"):
        for change in event["changes"].values():
            change["position_count"] = record.parameters.position_count


def take_receipts_of_other_chunks(record: Record) -> None:
    activate_nodes_early(record)
    for command in record.list_commands("receipts"):
        chunks = command["stdout"]["chunks"]
        for chunk, other in pairwise(chunks):
            chunk["receipts"] = other["receipts"]


def lose_store_with_power(record: Record) -> None:
    """Every node has an empty store after a power loss at the end of the run."""
    for started in list(record.get_events("node_started")):
        record.get_events("node_started").append(started | {"t": 202, "chunks": []})
        for time_s, operation in ((200, "drop_unsynced_writes"), (201, "start")):
            action = {"kind": "action", "target": started["target"], "operation": operation}
            details = {"t": time_s, "started": time_s, "arguments": {}, "result": {"snapshot": ""}}
            record.get_events("action").append(action | details | {"fault_index": 0})


def debit_twice(record: Record) -> None:
    record.list_commands("wallet_balance")[0]["stdout"]["balance"] -= 100


def lose_copies(record: Record) -> None:
    record.get_events("inventory")[-1]["t"] += 600
    for inventory in list(record.get_events("inventory")[-1]["nodes"].values())[::2]:
        inventory["chunks_removed"] = [row["address"] for row in list_saved_rows(record)]


def lose_copies_of_stable_groups(record: Record) -> None:
    activate_nodes_early(record)
    lose_copies(record)


def copy_everywhere(record: Record) -> None:
    activate_nodes_early(record)
    for inventory in record.get_events("inventory")[-1]["nodes"].values():
        inventory["chunks_added"] = [list_saved_rows(record)[-1]["address"]]


def admit_undialable_node(record: Record, inventory: Json) -> None:
    node = next(node for node in record.plan["nodes"] if node["reachability"] == "drop")
    inventory["undialable_peers"] = ["{address}:{port}".format(**node["advertise"])]


def put_relayed_node_in_bucket(_: Record, inventory: Json) -> None:
    inventory["relayed_bucket_peer_count"] = 1


def forbid_relayed_nodes(record: Record) -> None:
    record.parameters = replace(record.parameters, allows_relayed_nodes=False)


def hide_relays(record: Record) -> None:
    for event in record.get_events("status"):
        for change in event["changes"].values():
            change.pop("reachability", None)


def evict_all_peers(record: Record) -> None:
    peers = [[event["node_id"], ""] for event in record.get_events("node_started")]
    for inventory in record.get_events("inventory")[-1]["nodes"].values():
        inventory["peers_removed"] = peers


def count_early_eviction(record: Record) -> None:
    for event in record.get_events("status"):
        event["changes"].setdefault("node-0", {})["eviction_count"] = 1


def add_unnoticed_fault(record: Record, operation: str, **arguments: object) -> None:
    action = {"kind": "action", "target": "node-0", "operation": operation}
    details = {"t": 10, "started": 9, "arguments": arguments, "fault_index": 0}
    record.get_events("action").append(action | details)


def close_port_unnoticed(record: Record) -> None:
    add_unnoticed_fault(record, "set_reachability", reachability="drop")


def open_port_unnoticed(record: Record) -> None:
    for event in record.get_events("status"):
        event["changes"].setdefault("node-0", {})["reachability"] = "relayed"
    add_unnoticed_fault(record, "set_reachability", reachability="dialable")


def keep_undialable_peer(record: Record) -> None:
    close_port_unnoticed(record)
    record.get_events("inventory")[-1]["t"] += 600


def hang_disk_unnoticed(record: Record) -> None:
    activate_nodes_early(record)
    add_unnoticed_fault(record, "set_disk", delay_ms=60_000)


def exit_unplanned(record: Record) -> None:
    event = {"kind": "unplanned_exit", "t": 130, "target": "node-0", "exit_status": -6}
    record.get_events("unplanned_exit").append(event | {"log_tail": ""})


def repeat_progress_line(record: Record) -> None:
    lines = [{"time_s": t, "state": ["saving", 0, 0], "delay": None} for t in range(12)]
    record.list_commands("put")[-1].update(progress=lines, elapsed_s=12)


def list_saved_rows(record: Record) -> list[Json]:
    return [row for event in record.get_events("saved") for row in event["chunks"]]


def interrupt_uploads(update_row: Callable[[Json], object]) -> Falsification:
    def falsify(record: Record) -> None:
        for command in record.list_commands("receipts"):
            record.get_events("command").remove(command)
        for put in record.list_commands("put"):
            put.update(exit_status=-9, killed_by="crash", stdout=None)
        for row in list_saved_rows(record):
            update_row(row)

    return falsify


def debit_unfinished_upload_twice(record: Record) -> None:
    interrupt_uploads(lambda _: None)(record)
    debit_twice(record)


def drop_quotes(record: Record) -> None:
    get_first_chunk(record)["quotes"] = []
    for row in list_saved_rows(record):
        row["quotes"] = ""


def lower_price_floor(record: Record) -> None:
    record.parameters = replace(record.parameters, price_floor=50)


def report_second_link(record: Record) -> None:
    put = record.list_commands("put")[-1]
    record.get_events("command").append(put | {"stdout": put["stdout"] | {"link": "other"}})


def add_fault_to_all_nodes(
    record: Record, time_s: float, operation: str, arguments: Json, result: Json | None = None
) -> None:
    if operation == "set_reachability":
        forbid_relayed_nodes(record)  # No node is left to be a relay.
    for node in record.plan["nodes"]:
        action = {"kind": "action", "target": node["name"], "operation": operation}
        details = {"t": time_s, "started": time_s, "arguments": arguments, "result": result}
        record.get_events("action").append(action | details | {"fault_index": 0})


def add_faults_before_uploads(operation: str, **arguments: object) -> Falsification:
    return lambda record: add_fault_to_all_nodes(record, -200, operation, arguments)


def share_one_subnet(record: Record) -> None:
    record.parameters = replace(record.parameters, failure_domain="subnet")


def hide_outsiders_behind_inactive_members(record: Record) -> None:
    take_receipts_of_other_chunks(record)
    for event in record.get_events("action") + record.get_events("node_started"):
        if event["t"] < 20:
            event.update(t=event["t"] - 200, started=event["t"] - 200)
    for event in record.get_events("status"):
        for change in event["changes"].values():
            change["position_count"] = 0


def hide_outsiders_behind_small_members(record: Record) -> None:
    take_receipts_of_other_chunks(record)
    for node in record.plan["nodes"]:
        node["position_count"] = record.parameters.position_count
    record.parameters = replace(record.parameters, position_count=64)


def fail_final_read(record: Record, chunk_index: int) -> None:
    receipts = record.list_commands("receipts")[0]
    address = receipts["stdout"]["chunks"][chunk_index]["address"]
    error = {"code": "unavailable", "message": f"no node supplied chunk {address}"}
    read = [r for r in record.list_commands("get") if r["upload"] == receipts["upload"]][-1]
    read.update(started=400, exit_status=75, stdout={"error": error})


def fail_read_after_faults(*faults: tuple[str, Json], time_s: float = 200) -> Falsification:
    def falsify(record: Record) -> None:
        for operation, arguments in faults:
            add_fault_to_all_nodes(record, time_s, operation, arguments)
        fail_final_read(record, 0)

    return falsify


def fail_read_beside_destroyed_chunk(record: Record, chunk_index: int = 1) -> None:
    result = {"corruptions": [{"addresses": [get_first_chunk(record)["address"]]}]}
    add_fault_to_all_nodes(record, 200, "corrupt_replicas", {}, result)
    fail_final_read(record, chunk_index)


def close_all_ports(record: Record) -> None:
    add_fault_to_all_nodes(record, 200, "set_reachability", {"reachability": "drop"})
    record.get_events("inventory")[-1]["t"] = 400


def stop_answering_inventories(record: Record) -> None:
    event = record.get_events("inventory")[-1]
    nodes = {name: {"error": "timed out"} for name in event["nodes"]}
    record.get_events("inventory").append(event | {"t": 800, "nodes": nodes})


def leave_one_copy(record: Record, address: str, holder_name: str) -> None:
    """All nodes but `holder_name` lose `address` at 200 s, and still lack it at 900 s."""
    add_fault_to_all_nodes(record, 200, "wipe_disk", {})
    actions = record.get_events("action")
    actions[:] = [a for a in actions if (a["target"], a["operation"]) != (holder_name, "wipe_disk")]
    event = record.get_events("inventory")[-1]
    nodes = {name: {"chunks_removed": [address]} for name in event["nodes"]}
    nodes[holder_name] = {}
    record.get_events("inventory").extend(event | {"t": t, "nodes": nodes} for t in (300, 900))


def stop_answering_status(record: Record) -> None:
    event = next(event for event in record.get_events("status") if event["t"] > 60)
    event["changes"].setdefault("node-0", {})["error"] = "timed out"


def lose_host(record: Record, name: str, time_s: float) -> None:
    """Moves one node to a host of its own, whose log ends at `time_s`."""
    next(node for node in record.plan["nodes"] if node["name"] == name)["host"] = 1
    record.get_events("host_lost").append({"kind": "host_lost", "host": 1, "t": time_s})
    for kind in ("action", "node_started"):
        events = record.get_events(kind)
        events[:] = [event for event in events if event["target"] != name or event["t"] < time_s]
    for kind, key in (("status", "changes"), ("inventory", "nodes")):
        for event in record.get_events(kind):
            if event["t"] >= time_s:
                event[key].pop(name, None)


def lose_two_hosts(record: Record) -> None:
    lose_host(record, "node-0", 100)
    record.get_events("host_lost").append({"kind": "host_lost", "host": 0, "t": 130})


def rebuild_chunk(record: Record) -> None:
    record.list_commands("get")[-1]["rebuilt_addresses"] = [get_first_chunk(record)["address"]]


FALSIFICATIONS: list[tuple[str, Falsification]] = [
    ("P1.receipts", forge_receipt),
    ("P1.receipts", repeat_receipt),
    ("P1.receipts", take_receipts_of_other_chunks),
    ("P1.group", take_receipts_of_other_chunks),
    ("P1.receipts", interrupt_uploads(lambda row: row.update(receipts=""))),
    ("P1.group", add_faults_before_uploads("set_reachability", reachability="drop")),
    ("P1.group", add_faults_before_uploads("revoke")),
    ("P1.group", share_one_subnet),
    ("P1.group", hide_outsiders_behind_inactive_members),
    ("P1.group", hide_outsiders_behind_small_members),
    ("P1.retrievable", fail_read_after_faults(("set_reachability", {"reachability": "drop"}))),
    ("P1.retrievable", fail_read_after_faults(("set_link", {}), ("set_disk", {"delay_ms": 500}))),
    ("P1.retrievable", fail_read_after_faults(("set_disk", {"is_full": True}), ("set_disk", {}))),
    ("P1.retrievable", fail_read_beside_destroyed_chunk),
    ("P1.retrievable", rebuild_chunk),
    ("P1.power_loss", lose_store_with_power),
    ("P1.retrievable", update_command("get", exit_status=75)),
    ("P1.handoff", close_all_ports),
    ("P1.deletions", lose_copies),
    ("P1.verified_holders", hide_missing_member),
    ("P1.catalog", update_output("catalog", entries=[])),
    ("P2.endings", hang_read),
    ("P2.bytes", update_command("get", output_sha256="00")),
    ("P2.bytes", update_command("cat", output_sha256="00")),
    ("P2.errors", update_command("get", exit_status=1, stdout={"error": {"code": "not_found"}})),
    ("P3.repair", lose_copies),
    ("P3.repair", stop_answering_inventories),
    ("P3.repair_120_s", lose_copies),
    ("P3.standbys", lose_copies_of_stable_groups),
    ("P3.destinations", copy_everywhere),
    ("P4.debits", debit_twice),
    ("P4.debits", debit_unfinished_upload_twice),
    ("P4.content", report_second_link),
    ("P4.content", update_command("receipts", chunk_count=1)),
    ("P4.surplus_price", lower_price_floor),
    ("P4.honest_price", lower_price_floor),
    ("P4.agreed_price", drop_quotes),
    ("P4.reported_amounts", update_output("put", paid_amount=10**9)),
    ("P4.repeated_put", repeat_upload),
    ("P4.agreed_price", keep_two_quotes),
    ("P5.endings", update_command("put", exit_status=-9, killed_by="timeout")),
    ("P5.success", update_command("put", exit_status=75)),
    ("P5.silence", update_command("put", progress=[], elapsed_s=11)),
    ("P5.silence", repeat_progress_line),
    ("P5.delay_reasons", delay_upload),
    ("P5.sent_bytes", update_output("put", sent_bytes=100 << 20)),
    ("admission.tables", update_inventories(admit_undialable_node)),
    ("admission.tables", update_inventories(put_relayed_node_in_bucket)),
    ("admission.tables", forbid_relayed_nodes),
    ("admission.states", update_statuses(reachability="direct")),
    ("admission.states", update_statuses(reachability="none")),
    ("admission.states", forbid_relayed_nodes),
    ("admission.states", hide_relays),
    ("admission.withdrawal", close_port_unnoticed),
    ("admission.withdrawal", open_port_unnoticed),
    ("admission.withdrawn_peers", keep_undialable_peer),
    ("liveness.evictions", count_early_eviction),
    ("liveness.active", update_statuses(position_count=0)),
    ("liveness.active", stop_answering_status),
    ("liveness.healthy_peers", evict_all_peers),
    ("liveness.dead_peers", update_inventories(lambda _, item: item.pop("peers_removed", None))),
    ("liveness.returned_peers", evict_all_peers),
    ("liveness.failed_disks", hang_disk_unnoticed),
    ("resources.node_memory", update_statuses(peak_rss_kib=65 * 1024)),
    ("resources.client_memory", update_command("put", peak_rss_kib=513 * 1024)),
    ("resources.exits", exit_unplanned),
    ("resources.hosts", lose_two_hosts),
]
