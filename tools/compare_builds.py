"""Runs test bed scenarios on several builds in turn, and compares their uploads' share of the link.

Needs root and otherwise idle cores. Prints one JSON line for each run, then a table. The exit
status is 1 if a run was invalid or failed a check.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial
from itertools import product
from pathlib import Path

from checker.record import Record
from checker.report import create_report
from checker.run import Run

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "tests/scenarios"
DEFAULT_SCENARIOS = (
    "link-100",
    "link-300",
    "link-weak-section",
    "link-wireless",
    "link-satellite",
    "link-evening",
    "link-deep-queue",
    "link-small-files",
)


@dataclass(frozen=True)
class RunResult:
    scenario: str
    programs: str
    seed: int
    slowest_share: float
    """Of the client's uplink. It is 0 if a planned upload was not saved."""
    slowest_read_mbit: float | None
    result: str
    failed_checks: list[str]


def find_slowest_share(record: Record, shares: list[float]) -> float:
    planned = {upload["name"] for client in record.plan["clients"] for upload in client["uploads"]}
    saved = {put["upload"] for put in record.list_commands("put") if put["exit_status"] == 0}
    return min(shares) if planned <= saved else 0


def run_scenario(
    work_directory: Path, settings: list[str], case: tuple[str, int | None, str]
) -> RunResult:
    scenario, seed, programs = case
    with tempfile.TemporaryDirectory(dir=work_directory) as run_directory:
        path = SCENARIO_DIRECTORY / f"{scenario}.toml"
        command = [sys.executable, "-m", "testbed", "run", str(path), "--programs", programs]
        command += ["--output", run_directory, *([] if seed is None else ["--set", f"seed={seed}"])]
        command += [f"--set={setting}" for setting in settings]
        # An invalid run has a record too, whose report says so.
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        record = Record(Path(run_directory))
        report = create_report(Run(record))
    shares = [item["share_of_uplink"]["min"] for item in report["metrics"]["uploads"].values()]
    return RunResult(
        scenario,
        programs,
        record.plan["scenario"]["seed"],
        find_slowest_share(record, shares),
        report["metrics"]["reads"]["file_mbit"].get("min"),
        report["result"],
        report["failed_checks"],
    )


def format_table_row(results: list[RunResult]) -> str:
    shares = [result.slowest_share for result in results]
    passed_count = sum(result.result == "passed" for result in results)
    return (
        f"| {results[0].scenario} | {results[0].programs} | {min(shares):.1%} | "
        f"{statistics.median(shares):.1%} | {passed_count} of {len(results)} |"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", default=DEFAULT_SCENARIOS)
    parser.add_argument("--programs", nargs="+", default=["build/release/bin"], help="directories")
    parser.add_argument("--seeds", nargs="+", type=int, default=[None], help="default: the file's")
    parser.add_argument("--work", type=Path, default=Path("/dev/shm"), help="for the stores")
    parser.add_argument("--set", action="append", default=[], help="as in `testbed run`")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs, of 8 cores each")
    arguments = parser.parse_args()
    results = []
    cases = product(arguments.scenarios, arguments.seeds, arguments.programs)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for result in pool.map(partial(run_scenario, arguments.work, arguments.set), cases):
            results.append(result)
            print(json.dumps(asdict(result)), flush=True)
    print("| Scenario | Programs | Slowest run | Median run | Passed |\n|---|---|---|---|---|")
    for key in product(arguments.scenarios, arguments.programs):
        print(format_table_row([item for item in results if (item.scenario, item.programs) == key]))
    return int(any(result.result != "passed" for result in results))


if __name__ == "__main__":
    sys.exit(main())
