"""Runs a test bed scenario, and prints the rates, bottlenecks and memory of its transfers.

Needs root and otherwise idle cores. A group of commands shows its least, median and greatest value.
The exit status is 1 if the run was invalid, a read returned wrong bytes, or a check failed.
"""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from checker.record import Record
from checker.report import create_report
from checker.run import Run
from harness.transfer_report import TransferReport
from testbed.scenario import read_table

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "tests/scenarios"


def format_client_override(path: Path, arguments: argparse.Namespace) -> str:
    """Returns the scenario's client classes with the changes of `arguments`, as a line of TOML."""
    tables = []
    for client in read_table(path)["clients"]:
        if arguments.reads is not None:
            client["fetch_at_s"] = client.get("fetch_at_s", [0]) if "get" in arguments.reads else []
            client["cat_at_s"] = client.get("cat_at_s", [0]) if "cat" in arguments.reads else []
        items = {key: json.dumps(value) for key, value in client.items()}
        items |= dict(setting.split("=", 1) for setting in arguments.client)
        tables.append("{" + ", ".join(f"{key} = {value}" for key, value in items.items()) + "}")
    return f"clients = [{', '.join(tables)}]"


def run_scenario(arguments: argparse.Namespace, run_directory: Path) -> None:
    path = Path(arguments.scenario)
    path = path if path.suffix else SCENARIO_DIRECTORY / f"{path}.toml"
    command = [sys.executable, "-m", "testbed", "run", str(path), "--output", str(run_directory)]
    command += ["--programs", arguments.programs]
    command += [
        f"--set={item}" for item in (format_client_override(path, arguments), *arguments.set)
    ]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)


def print_report(run_directory: Path, runs_checker: bool) -> bool:
    """Returns whether the run passed."""
    record = Record(run_directory)
    report = TransferReport(record)
    print(*report.format_lines(), sep="\n", flush=True)
    has_passed = record.summary["valid"] and not report.has_wrong_bytes()
    if runs_checker:
        checks = create_report(Run(record))
        print(f"checker: {checks['result']} {checks['failed_checks']}")
        has_passed = has_passed and checks["result"] == "passed"
    return bool(has_passed)


def keep_record(run_directory: Path, destination: Path) -> None:
    ignore = shutil.ignore_patterns("data", "*home", "output", "host", "*-[0-9].[0-9]")
    shutil.copytree(run_directory, destination, ignore=ignore, dirs_exist_ok=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", help="a name, a scenario file, or a run directory to report on")
    parser.add_argument("--programs", default="build/release/bin", help="a directory")
    parser.add_argument("--reads", nargs="*", choices=("get", "cat"), help="default: the file's")
    parser.add_argument("--set", action="append", default=[], help="as in `testbed run`")
    parser.add_argument(
        "--client", action="append", default=[], help="a key of each client class, as file_count=9"
    )
    parser.add_argument("--check", action="store_true", help="run the checker too")
    parser.add_argument("--keep", type=Path, help="a directory for the record and the logs")
    parser.add_argument("--work", type=Path, default=Path("/dev/shm"), help="for the stores")
    arguments = parser.parse_args()
    if Path(arguments.scenario).is_dir():
        return int(not print_report(Path(arguments.scenario), arguments.check))
    with tempfile.TemporaryDirectory(dir=arguments.work) as directory:
        run_scenario(arguments, Path(directory))
        if arguments.keep:
            keep_record(Path(directory), arguments.keep)
        return int(not print_report(Path(directory), arguments.check))


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main())
