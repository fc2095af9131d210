"""Builds each mutation, runs its scenario, and compares the verdict with the intact build's."""

import argparse
import json
import shutil
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from mutation.catalog import DIRECTORY, REPOSITORY, Edit, load_mutations

PROGRAMS = ["larkspur", "larkspur-node", "larkspur-ledger", "larkspur-node-dishonest"]
BUILD_INPUTS = ["src", "testing", "cmake", "packaging", "CMakeLists.txt", "CMakePresets.json"]
SOURCE_COPY = REPOSITORY / "build/mutation/source"


def copy_source() -> None:
    SOURCE_COPY.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "-r", *BUILD_INPUTS, SOURCE_COPY], cwd=REPOSITORY, check=True)
    subprocess.run(
        ["cmake", "--preset", "release", "--log-level=WARNING"], cwd=SOURCE_COPY, check=True
    )


def build_programs(name: str, edits: list[Edit]) -> Path:
    """Returns a directory with the programs of the edited source."""
    for edit in edits:
        path = SOURCE_COPY / edit.file
        path.write_text(edit.apply_to(path.read_text()))
    command = ["cmake", "--build", "--preset", "release", "--target", *PROGRAMS]
    subprocess.run(command, cwd=SOURCE_COPY, check=True)
    for edit in edits:
        shutil.copy(REPOSITORY / edit.file, SOURCE_COPY / edit.file)
    programs = SOURCE_COPY.with_name(name)
    shutil.copytree(SOURCE_COPY / "build/release/bin", programs, dirs_exist_ok=True)
    return programs


def run_scenario(scenario: str, programs: Path, output_directory: Path) -> dict[str, str]:
    """Returns the status of each check, or nothing if the run is invalid."""
    run_directory = output_directory / f"{scenario}-{programs.name}"
    options = ["--output", str(run_directory), "--programs", str(programs)]
    testbed = [sys.executable, "-m", "testbed", "run", str(DIRECTORY / f"{scenario}.toml")]
    if subprocess.run([*testbed, *options]).returncode != 0:
        return {}
    subprocess.run([sys.executable, "-m", "checker", run_directory], stdout=subprocess.DEVNULL)
    shutil.rmtree(run_directory / "work")
    checks = json.loads((run_directory / "report.json").read_text())["checks"]
    return {name: check["status"] for name, check in checks.items()}


def main() -> int:
    parser = argparse.ArgumentParser(prog="mutation", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="gets one run directory for each run")
    parser.add_argument("names", nargs="*", help="the mutations to run; by default all")
    options = parser.parse_args()
    mutations = [item for item in load_mutations() if item.name in (options.names or [item.name])]

    copy_source()
    intact = build_programs("intact", [])
    builds = {(mutation.scenario, "intact"): intact for mutation in mutations}
    for mutation in mutations:
        builds[mutation.scenario, mutation.name] = build_programs(mutation.name, mutation.edits)
    runs: dict[tuple[str, str], Future[dict[str, str]]] = {}
    with ThreadPoolExecutor(len(builds)) as executor:
        for key, programs in builds.items():
            runs[key] = executor.submit(run_scenario, key[0], programs, options.output_directory)

    missed_count = 0
    for mutation in mutations:
        intact_status, broken_status = (
            runs[mutation.scenario, name].result().get(mutation.check, "invalid run")
            for name in ("intact", mutation.name)
        )
        statuses = f"intact: {intact_status:12} broken: {broken_status}"
        print(f"{mutation.name:24} {mutation.check:18} {statuses}")
        missed_count += (intact_status, broken_status) != ("passed", "failed")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
