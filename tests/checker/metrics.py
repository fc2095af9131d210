"""The figures of a run. They are reported, not judged."""

from collections import Counter, defaultdict

from checker.checks.resources import get_peak_memory_mib
from checker.goodput import compute_capacity_mbit, list_windows, measure_overload_ratio
from checker.groups import compute_group
from checker.ingest_metrics import measure_ingest
from checker.node_metrics import measure_nodes
from checker.percentiles import compute_percentiles
from checker.record import Json, get_end_s, get_error_code
from checker.repair_metrics import measure_repair_transfers
from checker.replication import find_lost_addresses, list_copies, measure_repair_s
from checker.run import Run
from checker.storm_metrics import measure_storm
from checker.transfer_metrics import get_rate_mbit, list_transfers

FORWARDING_S = 30
"""A copy that appears later than this after the chunk was saved counts as repair."""


def compute_metrics(run: Run) -> Json:
    commands = run.record.list_commands("put", "get", "cat")
    failures = (c for c in commands if c["exit_status"] != 0 and not c["killed_by"])
    honest_nodes = [node for node in run.truth.nodes.values() if node.is_honest]
    return {
        "node_count": len(run.truth.nodes),
        "sampled_chunk_count": len(run.chunks),
        "nodes": measure_nodes(run),
        "goodput": {
            "peak_mbit": round(max((w.goodput_mbit for w in list_windows(run)), default=0), 1),
            "capacity_mbit": round(compute_capacity_mbit(run)),
            "overload_share_of_peak": measure_overload_ratio(run),
        },
        "uploads": _measure_uploads(run),
        "queue_share_of_uplink": _measure_queues(run),
        "transfers": list_transfers(run.record),
        "reads": _measure_reads(run),
        "errors": Counter(f"{c['operation']} {get_error_code(c)}" for c in failures),
        "repair": _measure_repair(run) | measure_repair_transfers(run),
        "ingest": measure_ingest(run),
        "storm": measure_storm(run),
        "peak_memory_mib": {
            "node": compute_percentiles(get_peak_memory_mib(run, node) for node in honest_nodes),
            "client": compute_percentiles(c.get("peak_rss_kib", 0) / 1024 for c in commands),
            "ledger": round(run.observations.nodes["ledger"].get_maximum("peak_rss_kib") / 1024),
        },
    }


def _measure_queues(run: Run) -> dict[str, float]:
    """By client, from the daemon's start until its last job has ended."""
    shares = {}
    for event in run.record.get_events("queue"):
        saved_mbit = sum(job["bytes"] for job in event["jobs"] if job["state"] == "saved") * 8e-6
        uplink_mbit = get_rate_mbit(run.record.clients[event["client"]], "up")
        shares[event["client"]] = round(
            saved_mbit / (event["t"] - event["started"]) / uplink_mbit, 3
        )
    return shares


def _measure_uploads(run: Run) -> Json:
    """By client class. An upload lasts from its first attempt to the end of the successful one."""
    starts: dict[str, float] = {}
    figures: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for put in run.record.list_commands("put"):
        elapsed_s = get_end_s(put) - starts.setdefault(put["upload"], put["started"])
        if put["exit_status"] == 0:
            client, output = run.record.clients[put["client"]], put["stdout"]
            values = figures[client["class_name"]]
            values["elapsed_s"].append(elapsed_s)
            goodput_mbit = output["bytes"] * 8e-6 / elapsed_s
            values["share_of_uplink"].append(goodput_mbit / get_rate_mbit(client, "up"))
            if put["attempt"] == 0:
                values["sent_per_file_byte"].append(output["sent_bytes"] / output["bytes"])
    return {
        class_name: {name: compute_percentiles(items) for name, items in values.items()}
        for class_name, values in figures.items()
    }


def _measure_reads(run: Run) -> Json:
    ranges = [read for read in run.record.list_commands("cat") if read["exit_status"] == 0]
    files = [read for read in run.record.list_commands("get") if read["exit_status"] == 0]
    return {
        "range_first_byte_s": compute_percentiles(r["first_byte_s"] or 0 for r in ranges),
        "range_elapsed_s": compute_percentiles(read["elapsed_s"] for read in ranges),
        "file_mbit": compute_percentiles(
            read["stdout"]["bytes"] * 8e-6 / read["elapsed_s"] for read in files
        ),
        "received_per_file_byte": compute_percentiles(
            read["stdout"]["received_bytes"] / read["stdout"]["bytes"] for read in files
        ),
    }


def _measure_repair(run: Run) -> Json:
    copies = [c for c in list_copies(run) if c.begin_s > c.chunk.saved_s + FORWARDING_S]
    end_s = run.observations.round_times_s[-1]
    saved_bytes = sum(event["bytes"] for event in run.record.get_events("saved"))
    # Each sampled chunk stands for an equal part of all saved bytes.
    bytes_per_copy = saved_bytes / max(1, len(run.chunks))
    repair_s = measure_repair_s(run)
    return {
        "churn_end_s": round(run.truth.churn_end_s, 1),
        "repair_s": None if repair_s is None else round(repair_s, 1),
        "resolution_s": run.record.sampling["inventory_interval_s"],
        "copy_count": len(copies),
        "member_copy_count": sum(
            copy.node in compute_group(run, copy.chunk.address, end_s) for copy in copies
        ),
        "copied_bytes": round(len(copies) * bytes_per_copy),
        "chunks_without_holder_count": len(find_lost_addresses(run)),
    }
