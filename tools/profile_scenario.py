"""Runs a scenario on one machine, and prints as JSON where the time of each phase goes.

If the run directory already has a run, it is only read.
"""

import argparse
import contextlib
import json
import re
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import fmean

import psutil

from checker.node_metrics import measure_start_s
from checker.percentiles import compute_percentiles
from checker.record import Json, Record, get_end_s
from checker.replication import list_rounds
from checker.run import Run
from checker.transfer_metrics import get_rate_mbit

SAMPLE_INTERVAL_S = 1
SAMPLE_FILE = "threads.jsonl"
# Every client, the ledger and every tenth node.
SAMPLED_PROCESS_PATTERN = re.compile(r"work/(?:clients/([^/ ]+)|data/(ledger|node-\d*0)(?: |$))")
SLOWEST_COUNT = 3

Interval = tuple[float, float]


def sample_process(process: psutil.Process) -> Json:
    """Sums the threads' times on a core and in its queue, and notes whether one awaits a disk."""
    running_ns, queued_ns, is_on_disk = 0, 0, False
    for thread in Path(f"/proc/{process.pid}/task").iterdir():
        columns = (thread / "schedstat").read_text().split()
        running_ns += int(columns[0])
        queued_ns += int(columns[1])
        is_on_disk |= (thread / "stat").read_text().rsplit(")")[-1].split()[0] == "D"
    return {"cpu_s": running_ns / 1e9, "queued_s": queued_ns / 1e9, "is_on_disk": is_on_disk}


def run_scenario(scenario: Path, directory: Path) -> None:
    runner = psutil.Popen([sys.executable, "-m", "testbed", "run", scenario, "--output", directory])
    names: dict[psutil.Process, str | None] = {}
    samples = []
    while runner.poll() is None:
        for process in runner.children(recursive=True):
            with contextlib.suppress(psutil.Error, OSError):
                if process not in names and process.name().startswith("larkspur"):
                    match = SAMPLED_PROCESS_PATTERN.search(" ".join(process.cmdline()))
                    names[process] = (match[1] or match[2]) if match else None
                if name := names.get(process):
                    identity = {"name": name, "pid": process.pid, "unix_time": time.time()}
                    samples.append(identity | sample_process(process))
        time.sleep(SAMPLE_INTERVAL_S)
    (directory / SAMPLE_FILE).write_text("".join(json.dumps(sample) + "\n" for sample in samples))
    subprocess.run([sys.executable, "-m", "checker", directory], stdout=sys.stderr, check=False)


class Profile:
    def __init__(self, directory: Path) -> None:
        self.run = Run(Record(directory))
        self.record = self.run.record
        self.samples: dict[str, list[Json]] = defaultdict(list)
        for sample in map(json.loads, (directory / SAMPLE_FILE).read_text().splitlines()):
            time_s = sample["unix_time"] - self.record.summary["start_time"]
            self.samples[sample["name"]].append(sample | {"t": time_s})
        self.machines = {
            m["name"]: m for key in ("nodes", "clients") for m in self.record.plan[key]
        }

    def measure_usage(self, name: str, interval: Interval) -> dict[str, float]:
        """Returns shares of `interval`, which overlap, or nothing if it has too few samples."""
        samples = [s for s in self.samples[name] if interval[0] <= s["t"] <= interval[1]]
        samples = [s for s in samples if s["pid"] == samples[0]["pid"]]
        if len(samples) < 2:
            return {}
        first, last = samples[0], samples[-1]
        duration_s = last["t"] - first["t"]
        usage = {
            "computing": (last["cpu_s"] - first["cpu_s"]) / duration_s,
            "waiting_for_core": (last["queued_s"] - first["queued_s"]) / duration_s,
            "on_disk": fmean(sample["is_on_disk"] for sample in samples),
        }
        events = [e for e in self.record.get_events("traffic") if first["t"] <= e["t"] <= last["t"]]
        if name in self.machines and len(events) > 1:
            machine = self.machines[name]
            address = machine.get("listen", machine)["address"]
            for key, direction in (("sent_bytes", "up"), ("received_bytes", "down")):
                begin, end = (e["links"][address][key] for e in (events[0], events[-1]))
                rate_mbit = (end - begin) * 8e-6 / (events[-1]["t"] - events[0]["t"])
                usage[f"{direction}link_busy"] = rate_mbit / get_rate_mbit(machine, direction)
        return usage

    def average_usage(self, intervals: dict[str, Interval]) -> dict[str, float]:
        shares = defaultdict(list)
        for name, interval in intervals.items():
            for key, share in self.measure_usage(name, interval).items():
                shares[key].append(share)
        return {key: round(fmean(values), 4) for key, values in shares.items()}

    def summarize_phase(
        self, intervals: dict[str, Interval], describe: Callable[[str], Json]
    ) -> Json:
        """Each interval is one machine's. The usage ends where 90% have finished."""
        durations_s = {name: end_s - begin_s for name, (begin_s, end_s) in intervals.items()}
        percentiles = compute_percentiles(durations_s.values())
        bodies = {n: (b, min(e, b + percentiles["p90"])) for n, (b, e) in intervals.items()}
        slowest = sorted(durations_s, key=durations_s.__getitem__)[-SLOWEST_COUNT:]
        return {
            "duration_s": percentiles,
            "usage": self.average_usage(bodies),
            **self.measure_servers((min(bodies.values())[0], max(e for _, e in bodies.values()))),
            "slowest": {n: {"duration_s": round(durations_s[n], 1)} | describe(n) for n in slowest},
        }

    def measure_servers(self, interval: Interval) -> Json:
        return {
            "node_usage": self.average_usage(dict.fromkeys(self.run.truth.nodes, interval)),
            "ledger_usage": self.average_usage({"ledger": interval}),
        }

    def measure_join(self) -> Json:
        nodes = self.run.truth.nodes

        def describe_node(name: str) -> Json:
            status = self.run.observations.nodes[name].status["state"]
            start_s = nodes[name].plan["start_s"]
            return {
                "start_s": start_s,
                "was_dialable": nodes[name].was_dialable,
                "states": [
                    (round(time_s - start_s), state)
                    for time_s, state in zip(status.times[1:], status.values[1:], strict=True)
                ],
            }

        intervals = {
            name: (node.plan["start_s"], node.plan["start_s"] + measure_start_s(self.run, node))
            for name, node in nodes.items()
        }
        return self.summarize_phase(intervals, describe_node) | {
            kind: compute_percentiles(
                end_s - begin_s
                for name, (begin_s, end_s) in intervals.items()
                if nodes[name].was_dialable == is_dialable
            )
            for kind, is_dialable in (("dialable_s", True), ("relayed_s", False))
        }

    def measure_transfers(self) -> Iterator[tuple[str, Json]]:
        sizes = {event["upload"]: event["bytes"] for event in self.record.get_events("input")}
        phases: dict[str, dict[str, Json]] = defaultdict(dict)
        for command in self.record.list_commands("put", "get", "cat"):
            client = self.record.clients.get(command["client"], {})
            if client.get("uploads"):
                phases[f"{client['class_name']} {command['operation']}"][client["name"]] = command
        for phase, commands in phases.items():
            name, command = next(iter(commands.items()))
            direction = "up" if command["operation"] == "put" else "down"
            limit_s = (
                sizes[command["upload"]] * 8e-6 / get_rate_mbit(self.machines[name], direction)
            )
            intervals = {n: (c["started"], get_end_s(c)) for n, c in commands.items()}
            details = {name: self.describe_transfer(command) for name, command in commands.items()}
            summary = self.summarize_phase(intervals, details.__getitem__)
            for key in ("startup_s", "after_last_payment_s"):
                summary[key] = compute_percentiles(d[key] for d in details.values() if d.get(key))
            yield phase, {"limit_s": round(limit_s, 1)} | summary

    @staticmethod
    def describe_transfer(command: Json) -> Json:
        """The startup ends with a read's first byte, or with an upload's first payment."""
        progress, output = command["progress"], command.get("stdout", {})
        if command["operation"] != "put":
            return {"startup_s": command.get("first_byte_s")}
        payment_times_s: dict[int, float] = {}
        for line in progress:
            if paid_amount := line["state"][2]:
                payment_times_s.setdefault(paid_amount, line["time_s"])
        return {
            "startup_s": min(payment_times_s.values()),
            "after_last_payment_s": round(command["elapsed_s"] - max(payment_times_s.values()), 1),
            "sent_per_file_byte": round(output["sent_bytes"] / output["bytes"], 3),
            "delays": sorted({line["delay"] for line in progress} - {None}),
        }

    def measure_repair(self) -> Json:
        """Counts, for each inventory, the saved chunks that a member of their group lacks."""
        begin_s, end_s = self.run.truth.churn_begin_s, self.run.truth.churn_end_s
        return {
            "first_failure_s": round(begin_s),
            "last_failure_s": round(end_s),
            "chunk_count": len(self.run.chunks),
            "incomplete_chunk_counts": {
                round(sample.time_s): len(sample.missing_members)
                for sample in list_rounds(self.run)
                if sample.time_s >= begin_s
            },
        } | self.measure_servers((begin_s, end_s))

    def measure_range_reads(self) -> Json:
        reads = [
            read
            for read in self.record.list_commands("cat")
            if not self.record.clients[read["client"]]["uploads"]
        ]
        return {
            "failure_count": sum(read["exit_status"] != 0 for read in reads),
            "first_byte_s": compute_percentiles(filter(None, (r["first_byte_s"] for r in reads))),
            "duration_s": compute_percentiles(read["elapsed_s"] for read in reads),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("run_directory", type=Path)
    arguments = parser.parse_args()
    if not (arguments.run_directory / SAMPLE_FILE).exists():
        run_scenario(arguments.scenario, arguments.run_directory)
    profile = Profile(arguments.run_directory)
    phases = {
        "join": profile.measure_join(),
        **dict(profile.measure_transfers()),
        "repair": profile.measure_repair(),
        "range reads": profile.measure_range_reads(),
    }
    print(json.dumps(phases, indent=1))


if __name__ == "__main__":
    main()
