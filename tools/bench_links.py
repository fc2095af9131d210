"""Runs the uploads of the link scenarios side by side, as root, in 3 minutes on 32 cores.

The programs may be those of release 0.1.0. An unfinished upload counts with its saved bytes.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

TESTS = Path(__file__).resolve().parent.parent / "tests"
RUNS: dict[str, tuple[str, list[str]]] = {
    "relayed": ("link-100", []),
    "dialable": ("link-100", ['parameters.relayed_nodes="off"']),
    "short": ("link-short", []),
    "fair": ("link-fair", []),
    "faults": ("link-last-chunks", ["duration_s=150"]),
}
OVERRIDES = [
    "duration_s=135",
    "stop_when_idle=false",
    "network.shaper_thread_count=4",
    "links.reader={up_mbit=600, down_mbit=600, latency_ms=10}",
    'final_reads={link="reader", timeout_s=30, max_upload_count=16, concurrency=8}',
]


def start_run(
    name: str, directory: Path, programs: Path, has_sections: bool
) -> subprocess.Popen[bytes]:
    scenario, overrides = RUNS[name]
    scenarios = shutil.copytree(TESTS / "scenarios", directory / "scenarios")
    for path in scenarios.rglob("*.toml"):
        text = path.read_text().replace("start_s = 40", "start_s = 25")
        text = text.replace("[40, 120]", "[25, 105]").replace(", fetch_at_s = [0]", "")
        path.write_text(text if has_sections else re.sub("section_depth = .*", "", text))
    command = [sys.executable, "-m", "testbed", "run", f"{scenarios}/{scenario}.toml"]
    command += [f"--output={directory}/run", f"--programs={programs}"]
    command += [f"--set={override}" for override in OVERRIDES + overrides]
    environment = {"PYTHONPATH": "tests:tools", "LARKSPUR_LOG_LEVEL": "debug"}
    return subprocess.Popen(
        command, cwd=TESTS.parent, env=os.environ | environment, stdout=subprocess.DEVNULL
    )


def list_chunk_durations_s(log: str) -> list[float]:
    """Returns the times from the start of a transfer to the receipts of a majority."""
    pairs = re.findall(r"transfer (\S+) s, forwarding (\S+) s: saved", log)
    transfers: dict[str, list[str]] = defaultdict(list)
    old_pattern = r"(transfer to|forwarding by) (\S+) took (\S+) s.*(?:stored|[3-5] receipts)"
    for step, node, duration_s in re.findall(old_pattern, log):
        if step == "transfer to":
            transfers[node].append(duration_s)
        elif transfers[node]:
            pairs.append((transfers[node].pop(0), duration_s))
    return sorted(float(transfer_s) + float(forward_s) for transfer_s, forward_s in pairs)


def print_figures(name: str, run: Path) -> None:
    lines = (run / "events.jsonl").read_text().splitlines()
    events = [json.loads(line) for line in lines]
    puts = [event for event in events if event.get("operation") == "put"]
    digests = {event["upload"]: event["sha256"] for event in events if event["kind"] == "input"}
    gets = [event for event in events if event.get("operation") == "get"]
    equal_count = sum(get["output_sha256"] == digests[get["upload"]] for get in gets)
    saved_count = sum(put["exit_status"] == 0 for put in puts)
    print(f"{name}: {saved_count} of {len(puts)} saved, {equal_count} read back equal")
    if name in ("short", "faults"):
        durations_s = [round(put["elapsed_s"], 1) for put in puts]
        print(f"  median {statistics.median(durations_s):.1f} s of {durations_s}")
        return
    for put in puts:
        log = (run / "work/clients" / put["client"] / "stderr.log").read_text()
        saved_bytes = max(map(int, re.findall(r'"completed":(\d+)', log)))
        if put["exit_status"] == 0:
            saved_bytes = put["stdout"]["bytes"]
        chunks_s = list_chunk_durations_s(log) or [float("nan")]
        print(
            f"  {put['client']}: {saved_bytes * 8e-6 / put['elapsed_s']:.2f} Mbit/s,"
            f" chunk p99 {chunks_s[len(chunks_s) * 99 // 100]:.1f} s,"
            f" {put.get('cpu_s', 0) * 2**30 / max(saved_bytes, 1):.1f} CPU s/GiB"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the directory of the programs")
    programs = parser.parse_args().programs.resolve()
    has_sections = b"0.1.0" not in subprocess.check_output([programs / "larkspur", "--version"])
    with tempfile.TemporaryDirectory() as directory:
        processes = {
            name: start_run(name, Path(directory, name), programs, has_sections)
            for name in RUNS
            if has_sections or name != "dialable"
        }
        for name, process in processes.items():
            process.wait()
            print_figures(name, Path(directory, name, "run"))


if __name__ == "__main__":
    main()
