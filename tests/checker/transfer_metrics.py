"""The speed and the cost of each whole upload and fetch of the timeline."""

from checker.percentiles import compute_percentiles
from checker.record import Json, Record, get_end_s

GIB = 1 << 30


def get_rate_mbit(client: Json, direction: str) -> float:
    return float(client.get("bwlimit_mbit") or client["link"][f"{direction}_mbit"])


def list_transfers(record: Record) -> list[Json]:
    sizes = {event["upload"]: event["bytes"] for event in record.get_events("input")}
    return [
        _measure_transfer(record, command, sizes[command["upload"]])
        for command in record.list_commands("put", "get", "cat")
        if record.clients.get(command["client"], {}).get("uploads")
    ]


def _measure_transfer(record: Record, command: Json, size: int) -> Json:
    keys = ("upload", "operation", "started", "elapsed_s", "exit_status")
    figures = {key: command[key] for key in keys}
    if command["exit_status"] != 0 or command.get("attempt") or not size:
        return figures
    direction = "up" if command["operation"] == "put" else "down"
    rate_mbit = get_rate_mbit(record.clients[command["client"]], direction)
    return figures | {
        "share_of_link": round(size * 8e-6 / command["elapsed_s"] / rate_mbit, 4),
        "cpu_s_per_gib": round(command.get("cpu_s", 0) * GIB / size, 1),
        "peak_memory_mib": command.get("peak_rss_kib", 0) // 1024,
        "added_round_trip_ms": compute_percentiles(_list_added_round_trips_ms(record, command)),
    }


def _list_added_round_trips_ms(record: Record, command: Json) -> list[float]:
    """A command's probes are recorded between its end and its own event."""
    return [
        loaded_ms - min(filter(None, event["idle_ms"]))
        for event in record.get_events("round_trips")
        if (event["client"], event["operation"]) == (command["client"], command["operation"])
        if get_end_s(command) - 1 < event["t"] <= command["t"]
        for loaded_ms in event["loaded_ms"]
        if loaded_ms is not None
    ]
