"""A server process that a test can kill and restart."""

import contextlib
import os
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import psutil

STOP_TIMEOUT_S = 20


class Daemon:
    """Starts `command` at once. `options` are those of subprocess.Popen."""

    def __init__(
        self,
        command: list[str],
        log_file: Path,
        environment: Mapping[str, str] | None = None,
        **options: Any,
    ) -> None:
        self.command = command
        self._log_file = log_file
        self._options: dict[str, Any] = {"env": os.environ | dict(environment or {}), **options}
        self.start()

    def start(self) -> None:
        with self._log_file.open("ab") as log:
            self._process = subprocess.Popen(
                self.command, stdout=log, stderr=log, start_new_session=True, **self._options
            )

    @property
    def pid(self) -> int:
        return self._process.pid

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def stop(self) -> None:
        self._process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(STOP_TIMEOUT_S)
        self.kill()


def kill_process_tree(process: psutil.Process) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        process.suspend()
        for member in [*process.children(recursive=True), process]:
            with contextlib.suppress(psutil.NoSuchProcess):
                member.kill()
