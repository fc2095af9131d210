"""Runs clang-tidy on each given file, unless it has passed with the same inputs before.

The inputs are clang-tidy's version and configuration, the compile command, and the content of every
included file. Paths are relative to the repository, so all checkouts share the results.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CLANG_TIDY = "clang-tidy-22"
DATABASE_NAME = "compile_commands.json"
CACHE_DIRECTORY = Path(
    os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "larkspur-clang-tidy"
)

CompileCommand = dict[str, str]


def load_commands(files: set[str]) -> list[CompileCommand]:
    """Removes the precompiled header, which another version of Clang cannot read."""
    commands = json.loads((REPOSITORY / "build/release" / DATABASE_NAME).read_text())
    return [
        command | {"command": re.sub(r" -include-pch \S+", "", command["command"])}
        for command in commands
        if command["file"] in files
    ]


def scan_dependencies(database_directory: Path, job_count: int) -> dict[str, list[str]]:
    """Returns the files that each source reads. A source with a missing header has no entry."""
    command = ["clang-scan-deps-22", "--format=experimental-full", "-j", str(job_count)]
    command.append(f"--compilation-database={database_directory / DATABASE_NAME}")
    output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    dependencies: dict[str, list[str]] = {}
    for unit in json.loads(output)["translation-units"]:
        for job in unit["commands"]:
            dependencies.setdefault(job["input-file"], []).extend(job["file-deps"])
    return dependencies


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def compute_key(settings: list[str], dependencies: list[str]) -> str:
    lines = settings + sorted(f"{path} {hash_file(path)}" for path in set(dependencies))
    text = "\n".join(sorted(line.replace(str(REPOSITORY), "") for line in lines))
    return hashlib.sha256(text.encode()).hexdigest()


def check_file(database_directory: Path, file: str, marker: Path | None) -> bool:
    """Creates `marker` if the file passes."""
    if marker and marker.exists():
        return True
    process = subprocess.run(
        [CLANG_TIDY, "--quiet", "-p", str(database_directory), file],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    if process.returncode != 0:
        print(process.stdout, end="", flush=True)
    elif marker:
        marker.touch()
    return process.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("files", nargs="+", type=Path)
    arguments = parser.parse_args()
    files = {str(path.resolve()) for path in arguments.files}
    commands = load_commands(files)
    if unknown_files := files - {command["file"] for command in commands}:
        print(f"The release build does not compile {sorted(unknown_files)}; run `make release`.")
        return 1
    version = subprocess.check_output([CLANG_TIDY, "--version"], text=True)
    configuration = (REPOSITORY / ".clang-tidy").read_text()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(arguments.jobs) as executor:
        database_directory = Path(name)
        (database_directory / DATABASE_NAME).write_text(json.dumps(commands))
        markers: dict[str, Path] = {}
        for file, dependencies in scan_dependencies(database_directory, arguments.jobs).items():
            settings = [command["command"] for command in commands if command["file"] == file]
            key = compute_key([version, configuration, *settings], dependencies)
            markers[file] = CACHE_DIRECTORY / key
        results = list(
            executor.map(
                lambda file: check_file(database_directory, file, markers.get(file)), files
            )
        )
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
