"""The timeline of a run, as one image."""

from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from checker.goodput import WINDOW_S, list_offered_mbit, list_windows
from checker.host_metrics import get_sent_bytes, measure_hosts
from checker.replication import list_rounds
from checker.run import Run

LOAD_WINDOW_S = 60


def plot_timeline(run: Run, path: Path) -> None:
    painters = (
        _plot_nodes,
        _plot_goodput,
        _plot_traffic,
        _plot_host_load,
        _plot_repair,
        _plot_reads,
        _plot_memory,
    )
    figure = Figure(figsize=(9, 11), layout="constrained")
    for axes, paint in zip(figure.subplots(len(painters), sharex=True), painters, strict=True):
        paint(run, axes)
        axes.axvline(run.truth.churn_end_s, color="gray", linestyle=":")
        axes.set_xlim(0, run.record.timeline_end_s)
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.2)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False, fontsize="small")
    axes.set_xlabel("seconds from the start; the dotted line is the end of churn")
    figure.savefig(path, dpi=100)


def _plot_nodes(run: Run, axes: Axes) -> None:
    times_s = run.observations.round_times_s
    counts: dict[str, Counter[float]] = defaultdict(Counter)
    for node in run.truth.nodes.values():
        states = run.observations.nodes[node.name].status["state"]
        for time_s in times_s:
            condition = node.conditions.get_value(time_s)
            counts["truly eligible"][time_s] += condition.is_eligible
            for state in ("active", "unreachable"):
                is_reported = condition.is_running and states.get_value(time_s) == state
                counts[f"report {state}"][time_s] += is_reported
    for label, count in counts.items():
        axes.plot(times_s, [count[time_s] for time_s in times_s], label=label)
    axes.set_ylabel("nodes")


def _plot_goodput(run: Run, axes: Axes) -> None:
    windows = list_windows(run)
    axes.plot(list_offered_mbit(run), label="uplinks of running puts")
    times_s = [window.end_s - WINDOW_S / 2 for window in windows]
    axes.plot(times_s, [w.goodput_mbit for w in windows], label=f"saved, {WINDOW_S} s mean")
    axes.set_ylabel("Mbit/s")


def _plot_traffic(run: Run, axes: Axes) -> None:
    samples: dict[int, list[tuple[float, int]]] = defaultdict(list)
    for event in run.record.get_events("traffic"):
        samples[event["host"]].append((event["t"], get_sent_bytes(event)))
    rates_mbit = [0.0] * int(run.record.timeline_end_s)
    for (begin_s, begin), (end_s, end) in (p for s in samples.values() for p in pairwise(s)):
        for second in range(int(begin_s), min(int(end_s), len(rates_mbit))):
            rates_mbit[second] += max(0, end - begin) * 8e-6 / (end_s - begin_s)
    axes.plot(rates_mbit, label="all traffic")
    axes.set_ylabel("Mbit/s")


def _plot_host_load(run: Run, axes: Axes) -> None:
    loads = {
        end_s: measure_hosts(run, end_s - LOAD_WINDOW_S, end_s)["host_busy_percent"]
        for end_s in range(LOAD_WINDOW_S, int(run.record.timeline_end_s), LOAD_WINDOW_S)
    }
    for percentile in ("p99", "p90", "p50"):
        axes.plot(
            [end_s - LOAD_WINDOW_S / 2 for end_s in loads],
            [load.get(percentile) for load in loads.values()],
            label=f"{percentile} of the nodes' hosts",
        )
    axes.set_ylabel("CPU busy, %")


def _plot_repair(run: Run, axes: Axes) -> None:
    rounds = list_rounds(run)
    counts = [sum(map(len, sample.missing_members.values())) for sample in rounds]
    axes.plot([sample.time_s for sample in rounds], counts, ".-", label="missing from true groups")
    axes.set_ylabel("sampled replicas")


def _plot_reads(run: Run, axes: Axes) -> None:
    """Leaves out the final reads, which follow the timeline and are far longer."""
    reads = [
        read
        for read in run.record.list_commands("cat")
        if read["client"] in run.record.clients and not read["killed_by"]
    ]
    for label, marker, has_failed in (("range read", ".", False), ("failed", "rx", True)):
        selected = [read for read in reads if (read["exit_status"] != 0) == has_failed]
        times_s, durations_s = (
            [read[key] for read in selected] for key in ("started", "elapsed_s")
        )
        axes.plot(times_s, durations_s, marker, label=label)
    axes.set_ylabel("seconds")


def _plot_memory(run: Run, axes: Axes) -> None:
    times_s = run.observations.round_times_s
    series = [run.observations.nodes[name].status["rss_kib"] for name in run.truth.nodes]
    samples = [sorted((s.get_value(time_s) or 0) / 1024 for s in series) for time_s in times_s]
    axes.plot(times_s, [sample[-1] for sample in samples], label="largest node")
    axes.plot(times_s, [sample[len(sample) // 2] for sample in samples], label="median node")
    axes.set_ylabel("resident MiB")
