"""Runs the programs of one build."""

import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = Path(os.environ.get("LARKSPUR_BIN", REPOSITORY / "build/release/bin"))
# The two differ if the client in PROGRAM_DIRECTORY is larkspur.exe under Wine.
LINUX_PROGRAM_DIRECTORY = Path(os.environ.get("LARKSPUR_LINUX_BIN", PROGRAM_DIRECTORY))
IS_WINDOWS_CLIENT = LINUX_PROGRAM_DIRECTORY != PROGRAM_DIRECTORY
# Windows has no SIGTERM.
CLIENT_STOP_SIGNAL = signal.SIGINT if IS_WINDOWS_CLIENT else signal.SIGTERM
WINDOWS_CLIENT = Path(__file__).parents[2] / "build/windows/bin/larkspur.exe"
COMMAND_TIMEOUT_S = 600

Json = dict[str, Any]
T = TypeVar("T")


@dataclass(frozen=True)
class Outcome:
    """The result of a command that ran with --json."""

    exit_status: int
    output: Json
    stderr: str

    def get_error_code(self) -> str | None:
        code: str | None = self.output.get("error", {}).get("code")
        return code

    def require_success(self) -> Json:
        if self.exit_status != 0:
            raise RuntimeError(f"exit status {self.exit_status}: {self.output}\n{self.stderr}")
        return self.output


def build_command(program: str, *arguments: object) -> list[str]:
    return [str(PROGRAM_DIRECTORY / program), *map(str, arguments)]


def run_json_command(
    command: list[str], stdin: bytes = b"", timeout_s: float = COMMAND_TIMEOUT_S
) -> Outcome:
    """Runs `command` with --json, whatever its exit status."""
    # The words after this option are those of another command.
    index = [*command, "--stdin-from-command"].index("--stdin-from-command")
    command = [*command[:index], "--json", *command[index:]]
    # `put -` refuses a pipe.
    with tempfile.TemporaryFile() as file:
        file.write(stdin)
        file.seek(0)
        process = subprocess.run(command, stdin=file, capture_output=True, timeout=timeout_s)
    stderr = process.stderr.decode(errors="replace")
    return Outcome(process.returncode, json.loads(process.stdout or "{}"), stderr)


def run_program(program: str, *arguments: object) -> Json:
    """Returns the JSON output of a command that must succeed."""
    return run_json_command(build_command(program, *arguments)).require_success()


def wait_until(
    predicate: Callable[[], T], timeout_s: float, description: str, interval_s: float = 0.1
) -> T:
    """Returns the first true value of `predicate`, or raises TimeoutError."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {timeout_s} s: {description}")
        time.sleep(interval_s)
    return value


def to_client_path(path: Path) -> str:
    """Returns the absolute `path` as the client under test prints it."""
    return "Z:" + str(path).replace("/", "\\") if IS_WINDOWS_CLIENT else str(path)


def run_tool(*command: object) -> str:
    """Returns the standard output of a system tool that must succeed, without outer white space."""
    return subprocess.check_output(list(map(str, command)), text=True).strip()
