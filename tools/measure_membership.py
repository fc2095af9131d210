"""Prints the cost of an idle node and of a join, from a run of the scenario section-cost."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

IDLE_START_S, JOIN_START_S, JOIN_END_S = 180, 240, 320
# A sample starts up to this long after its scheduled time.
SAMPLE_DELAY_S = 2

Sample = dict[str, dict[str, float]]


def read_sample(run_directory: Path, time_s: float) -> Sample:
    sample: Sample = defaultdict(dict)
    for event in map(json.loads, (run_directory / "events.jsonl").read_text().splitlines()):
        if event["kind"] == "status" and event["started"] <= time_s + SAMPLE_DELAY_S:
            for name, changes in event["changes"].items():
                sample[name].update(changes)
    del sample["ledger"]
    return sample


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    run_directory = parser.parse_args().run_directory
    samples = [read_sample(run_directory, t) for t in (IDLE_START_S, JOIN_START_S, JOIN_END_S)]
    _, member_count, final_count = (sum("cpu_s" in node for node in s.values()) for s in samples)
    figures = {}
    for key in ("cpu_s", "dial_count", "sent_bytes"):
        first, second, last = (sum(node.get(key, 0) for node in s.values()) for s in samples)
        idle_rate = (second - first) / (JOIN_START_S - IDLE_START_S) / member_count
        idle_total = idle_rate * member_count * (JOIN_END_S - JOIN_START_S)
        figures[f"idle_{key}_per_s"] = idle_rate
        figures[f"{key}_per_join"] = (last - second - idle_total) / (final_count - member_count)
    for key in ("rss_kib", "connection_count"):
        figures[key] = statistics.median(node[key] for node in samples[1].values() if key in node)
    print(json.dumps({name: round(value, 5) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
