"""Builds each mutation, and compares its verdicts with those of the intact build."""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mutation.catalog import DIRECTORY, REPOSITORY, Edit, Expectation, Mutation, load_mutations

PROGRAMS = [
    "larkspur",
    "larkspur-node",
    "larkspur-ledger",
    "larkspur-node-dishonest",
    "larkspur-log-replica",
]
BUILD_INPUTS = ["src", "testing", "cmake", "packaging", "CMakeLists.txt", "CMakePresets.json"]
SOURCE_COPY = REPOSITORY / "build/mutation/source"
INTACT = "intact"


def copy_source() -> None:
    SOURCE_COPY.mkdir(parents=True, exist_ok=True)
    subprocess.run(["rm", "-rf", *BUILD_INPUTS], cwd=SOURCE_COPY, check=True)
    subprocess.run(["cp", "-r", *BUILD_INPUTS, SOURCE_COPY], cwd=REPOSITORY, check=True)
    subprocess.run(
        ["cmake", "--preset", "release", "--log-level=WARNING"], cwd=SOURCE_COPY, check=True
    )


def build_programs(edits: list[Edit], output_directory: Path) -> None:
    for edit in edits:
        path = SOURCE_COPY / edit.file
        path.write_text(edit.apply_to(path.read_text()))
    command = ["cmake", "--build", "--preset", "release", "--target", *PROGRAMS]
    subprocess.run(command, cwd=SOURCE_COPY, check=True)
    for edit in edits:
        shutil.copy(REPOSITORY / edit.file, SOURCE_COPY / edit.file)
    output_directory.mkdir(parents=True, exist_ok=True)
    for name in PROGRAMS:
        path = SOURCE_COPY / "build/release/bin" / name
        subprocess.run(["strip", "-o", output_directory / name, path], check=True)


def build_mutations(mutations: list[Mutation], directory: Path) -> int:
    copy_source()
    build_programs([], directory / INTACT)
    for mutation in mutations:
        build_programs(mutation.edits, directory / mutation.name)
    return 0


def run_scenario(scenario: str, programs: Path, output_directory: Path) -> dict[str, str]:
    """Returns the status of each check that passed or failed the run; none of an invalid run."""
    run_directory = output_directory / f"{scenario}-{programs.name}"
    options = ["--output", str(run_directory), "--programs", str(programs)]
    testbed = [sys.executable, "-m", "testbed", "run", str(DIRECTORY / f"{scenario}.toml")]
    if subprocess.run([*testbed, *options]).returncode != 0:
        return {}
    subprocess.run([sys.executable, "-m", "checker", run_directory], stdout=subprocess.DEVNULL)
    shutil.rmtree(run_directory / "work")
    report = json.loads((run_directory / "report.json").read_text())
    return {
        name: check["status"]
        for name, check in report["checks"].items()
        if check["status"] == "passed" or name in report["failed_checks"]
    }


def run_test(test: str, programs: Path, output_directory: Path) -> dict[str, str]:
    """Returns no verdict if the test was skipped, or failed by anything but an assertion."""
    output = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", "--tb=short", f"tests/{test}"],
        cwd=REPOSITORY,
        env=os.environ | {"LARKSPUR_BIN": str(programs.resolve())},
        stdout=subprocess.PIPE,
        text=True,
    ).stdout
    output_directory.mkdir(exist_ok=True)
    (output_directory / f"{test.rpartition('/')[2]}-{programs.name}.log").write_text(output)
    if re.search(r"^\d+ passed in ", output, re.MULTILINE):
        return {"verdict": "passed"}
    if re.search(r"^E +(assert |AssertionError|\S*BrokenPromiseError)", output, re.MULTILINE):
        return {"verdict": "failed"}
    return {}


def run_mutations(mutations: list[Mutation], directory: Path, job_count: int | None) -> int:
    def run_case(item: Expectation, build: str) -> dict[str, str]:
        run = run_test if item.test else run_scenario
        return run(item.test or item.scenario, directory / build, directory / "runs")

    cases = [(mutation.name, item) for mutation in mutations for item in mutation.expectations]
    items = {
        (item.test or item.scenario, build): item
        for name, item in cases
        for build in (INTACT, name)
    }
    with ThreadPoolExecutor(job_count or len(items)) as executor:
        runs = {key: executor.submit(run_case, item, key[1]) for key, item in items.items()}
    missed_count = 0
    for name, item in cases:
        intact_status, broken_status = (
            runs[item.test or item.scenario, build].result().get(item.check, "no verdict")
            for build in (INTACT, name)
        )
        statuses = f"intact: {intact_status:12} broken: {broken_status:12}"
        print(f"{name:28} {statuses} {item.test or f'{item.scenario} {item.check}'}")
        missed_count += (intact_status, broken_status) != ("passed", item.status)
    return 1 if missed_count else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="mutation", description=__doc__)
    parser.add_argument("step", choices=["build", "run"])
    parser.add_argument("directory", type=Path, help="for each build's programs, and for runs/")
    parser.add_argument("names", nargs="*", help="the mutations; by default all")
    parser.add_argument("--jobs", type=int, help="the number of concurrent runs; by default all")
    options = parser.parse_args()
    mutations = [item for item in load_mutations() if item.name in (options.names or [item.name])]
    if unknown_names := set(options.names) - {mutation.name for mutation in mutations}:
        parser.error(f"mutations.toml has no {sorted(unknown_names)}")
    if options.step == "build":
        return build_mutations(mutations, options.directory)
    return run_mutations(mutations, options.directory, options.jobs)


if __name__ == "__main__":
    sys.exit(main())
