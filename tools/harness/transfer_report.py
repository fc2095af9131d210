"""The rates of the `put`, `get` and `cat` commands in a test bed's record, as lines of text."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise

from checker.record import MIB, Json, Record, get_end_s

STEADY_SHARES = (0.1, 0.9)
PLAYBACK_MBIT = 10
PLAYBACK_BUFFER_S = 2
FORWARD_COUNT = 6
LOAD_SETTLING_S = 30

Curve = Sequence[tuple[float, float]]
"""Pairs of seconds and the bytes that were complete by then."""


def get_curve(command: Json) -> Curve:
    points: list[tuple[float, float]]
    if command["operation"] == "cat":
        points = [(t, count * MIB) for count, t in enumerate(command["mib_times_s"], 1)]
    else:
        phases: dict[str, list[tuple[float, float]]] = defaultdict(list)
        for line in command["progress"]:
            phases[line["state"][0]].append((line["time_s"], line["state"][1]))
        points = max(phases.values(), key=len, default=[])
    return [(0, 0), *points]


def compute_steady_mbit(curve: Curve, byte_count: float) -> float:
    """Returns the rate of the middle 80% of the bytes. `curve` must reach `byte_count`."""

    def interpolate_time(target: float) -> float:
        first, last = next(pair for pair in pairwise(curve) if pair[1][1] >= target)
        return first[0] + (last[0] - first[0]) * (target - first[1]) / (last[1] - first[1])

    begin, end = (share * byte_count for share in STEADY_SHARES)
    return (end - begin) * 8e-6 / max(interpolate_time(end) - interpolate_time(begin), 1e-3)


def compute_stall_s(curve: Curve) -> float:
    """Returns the sum of the stalls of a player that starts once its buffer is full."""
    rate = PLAYBACK_MBIT * 1e6 / 8
    start_s = next((t for t, size in curve if size >= PLAYBACK_BUFFER_S * rate), curve[-1][0])
    return max([0, *(t - start_s - size / rate for (_, size), (t, _) in pairwise(curve))])


def format_values(values: Sequence[float], pattern: str) -> str:
    """Formats one value, or the least, the median and the greatest of several."""
    if len(values) > 1:
        values = [min(values), statistics.median(values), max(values)]
    return " / ".join(format(value, pattern) for value in values)


class TransferReport:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._inputs = {event["upload"]: event for event in record.get_events("input")}
        self._links = {
            client["name"]: client["link"]
            for client in (*record.plan["clients"], *record.plan["verifiers"])
        }

    def format_lines(self) -> Iterator[str]:
        groups: dict[tuple[str, str], list[Json]] = defaultdict(list)
        for command in self._record.list_commands("put", "get", "cat"):
            groups[command["client"].rpartition("-")[0], command["operation"]].append(command)
        for (class_name, operation), commands in groups.items():
            outcomes = Counter(map(self._get_outcome, commands))
            yield f"{operation} by {class_name}: {dict(outcomes)}"
            yield from (f"  {line}" for line in self._format_commands(commands))
        yield from self._format_load()
        traffic = self._record.get_events("traffic")[-1]
        late_share = traffic["late_packet_count"] / traffic["packet_count"]
        validity = "; ".join(self._record.summary["invalid_reasons"]) or "valid"
        real_s = traffic["t"] + traffic.get("dilation_lag_s", 0)
        yield f"run: {validity}; {late_share:.2%} late packets; {real_s:.0f} real seconds"

    def has_wrong_bytes(self) -> bool:
        return "WRONG BYTES" in map(self._get_outcome, self._record.list_commands("get", "cat"))

    def _get_outcome(self, command: Json) -> str:
        if command["exit_status"] != 0:
            return str(command["killed_by"] or f"status {command['exit_status']}")
        if command["operation"] == "put":
            return "saved"
        expected = command.get("expected_sha256") or self._inputs[command["upload"]]["sha256"]
        return "right bytes" if command["output_sha256"] == expected else "WRONG BYTES"

    def _format_commands(self, commands: Sequence[Json]) -> Iterator[str]:
        values: dict[str, list[float]] = defaultdict(list)
        for command in commands:
            for name, value in self._measure_command(command).items():
                values[name].append(value)

        def show(name: str, pattern: str = ".1f") -> str:
            return format_values(values[name], pattern) or "-"

        yield (
            f"whole {show('mbit')} Mbit/s = {show('share', '.1%')} of the link in {show('s')} s;"
            f" steady {show('steady_mbit')} = {show('steady_share', '.1%')}"
        )
        yield (
            f"peak {show('mib', '.0f')} MiB, {show('descriptor_count', '.0f')} descriptors;"
            f" real CPU s/GiB {show('cpu')}, busiest thread {show('thread_cpu', '.2f')};"
            f" mean dilation {show('factor')}"
        )
        if values["stall_s"]:
            yield (
                f"first byte after {show('first_byte_s', '.2f')} s;"
                f" a player of {PLAYBACK_MBIT} Mbit/s stalls for {show('stall_s')} s"
            )
        if len(commands) == 1:
            yield from _format_details(commands[0])

    def _measure_command(self, command: Json) -> dict[str, float]:
        """The rates of an unfinished command are those of the bytes that it had completed."""
        curve, elapsed_s = get_curve(command), command["elapsed_s"]
        size = max(count for _, count in curve)
        if command["exit_status"] == 0:
            size = command.get("length", self._inputs[command["upload"]]["bytes"])
        if not size:
            return {}
        direction = "up_mbit" if command["operation"] == "put" else "down_mbit"
        link_mbit = self._links[command["client"]][direction]
        steady_mbit = compute_steady_mbit([*curve, (elapsed_s, size)], size)
        values = {
            "s": elapsed_s,
            "mbit": size * 8e-6 / elapsed_s,
            "share": size * 8e-6 / elapsed_s / link_mbit,
            "steady_mbit": steady_mbit,
            "steady_share": steady_mbit / link_mbit,
            "mib": command.get("peak_rss_kib", 0) / 1024,
            "descriptor_count": command.get("descriptor_count", 0),
            "cpu": command.get("cpu_s", 0) / size * 2**30,
            "thread_cpu": command.get("busiest_thread_cpu_s", 0) / size * 2**30,
            "factor": command.get("real_elapsed_s", elapsed_s) / elapsed_s,
        }
        if command["operation"] == "cat":
            values |= {"first_byte_s": command["first_byte_s"], "stall_s": compute_stall_s(curve)}
        return values

    def _format_load(self) -> Iterator[str]:
        """Describes the time in which all uploads that outlast the run compete for the nodes."""
        puts = [put for put in self._record.list_commands("put") if put["killed_by"] == "timeout"]
        begin_s = max((put["started"] for put in puts), default=0) + LOAD_SETTLING_S
        end_s = min(map(get_end_s, puts), default=0)
        samples = [e for e in self._record.get_events("traffic") if begin_s <= e["t"] <= end_s]
        if len(puts) < 2 or len(samples) < 2:
            return
        first, last = samples[0], samples[-1]
        mbit_per_byte = 8e-6 / (last["t"] - first["t"])
        rates = dict.fromkeys((put["client"] for put in puts), 0.0)
        for event in self._record.get_events("saved"):
            if first["t"] <= event["t"] < last["t"] and event["client"] in rates:
                rates[event["client"]] += event["bytes"] * mbit_per_byte
        nodes, total_mbit = self._record.plan["nodes"], sum(rates.values())
        limit_mbit = sum(node["link"]["up_mbit"] for node in nodes) / FORWARD_COUNT
        yield (
            f"load from {first['t']:.0f} to {last['t']:.0f} s: {total_mbit:.1f} Mbit/s saved ="
            f" {total_mbit / limit_mbit:.0%} of the {limit_mbit:.0f} that all nodes' uplinks allow;"
            f" Jain's index against max-min fairness {self._compute_fairness(rates):.2f}"
        )
        shares = defaultdict(list)
        for node in nodes:
            address = node["listen"]["address"]
            sent_bytes = (
                last["links"][address]["sent_bytes"] - first["links"][address]["sent_bytes"]
            )
            kind = "dialable" if node["reachability"] == "dialable" else "relayed"
            shares[node["class_name"], kind].append(
                sent_bytes * mbit_per_byte / node["link"]["up_mbit"]
            )
        for (class_name, kind), values in sorted(shares.items()):
            yield f"  uplinks of {kind} nodes of {class_name}: {format_values(values, '.0%')} busy"

    def _compute_fairness(self, rates: dict[str, float]) -> float:
        remaining_mbit, ratios = sum(rates.values()), []
        for index, name in enumerate(sorted(rates, key=lambda n: float(self._links[n]["up_mbit"]))):
            fair_mbit = min(self._links[name]["up_mbit"], remaining_mbit / (len(rates) - index))
            remaining_mbit -= fair_mbit
            ratios.append(rates[name] / (fair_mbit or 1))
        return float(sum(ratios) ** 2 / (len(ratios) * sum(r * r for r in ratios) or 1))


def _format_details(command: Json) -> Iterator[str]:
    curve = get_curve(command)
    step_s = max(1, round(command["elapsed_s"] / 20))
    sizes = [
        max(size for t, size in curve if t <= end_s + 0.5)
        for end_s in range(0, int(command["elapsed_s"]) + 1, step_s)
    ]
    rates = [round((last - first) * 8e-6 / step_s) for first, last in pairwise(sizes)]
    yield f"Mbit/s by {step_s} s: {' '.join(map(str, rates))}"
    output = command.get("stdout") or {}
    by_line = Counter(line["bottleneck"] for line in command["progress"] if "bottleneck" in line)
    if by_line or "bottleneck" in output:
        yield f"bottleneck {output.get('bottleneck', '-')}; progress lines {dict(by_line)}"
    if stages := output.get("stages"):
        items = (
            f"{name} {item['p50_s']:.2f}; {item['p99_s']:.2f}" for name, item in stages.items()
        )
        yield f"stages, p50; p99: {', '.join(items)}"
    if command["exit_status"] != 0:
        yield f"last output: {command['stderr_tail'][-1:]}"
