"""The command line: `python3 -m checker RUN_DIRECTORY`."""

import argparse
import gc
import json
import sys
from pathlib import Path

from checker.plot import plot_timeline
from checker.record import Json, Record, RecordError
from checker.report import create_report
from checker.run import Run

PRINTED_VIOLATION_COUNT = 3


def print_report(report: Json) -> None:
    for name, check in report["checks"].items():
        counts = (f"{check[f'{key}_count']} {key}" for key in ("violation", "undecided"))
        details = "".join(f", {text}" for text in counts if not text.startswith("0 "))
        details += "".join(f", {n} in grace period {g}" for g, n in check["grace_counts"].items())
        print(f"{name:25} {check['status']:14} {check['case_count']} cases{details}")
        for violation in check["violations"][:PRINTED_VIOLATION_COUNT]:
            print(f"    {violation}")
    for fault in report["host_faults"]:
        print(f"{fault['kind']}: host {fault['host']} at {fault['t']:.0f} s")
    print("result:", report["result"], *report["failed_checks"], *report["invalid_reasons"])


def main() -> int:
    parser = argparse.ArgumentParser(prog="checker", description="See docs/testing/promises.md.")
    parser.add_argument("run_directory", type=Path, help="gets report.json and timeline.png")
    run_directory = parser.parse_args().run_directory
    # A large record has tens of millions of live objects, which each collection would traverse.
    gc.disable()
    try:
        run = Run(Record(run_directory))
        report = create_report(run)
    except (RecordError, OSError) as error:
        print(f"checker: {error}", file=sys.stderr)
        return 2
    (run_directory / "report.json").write_text(json.dumps(report, indent=2) + "\n")
    plot_timeline(run, run_directory / "timeline.png")
    print_report(report)
    return 0 if report["result"] == "passed" else 1


if __name__ == "__main__":
    sys.exit(main())
