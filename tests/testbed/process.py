"""A product process whose pauses end only when the test bed ends them."""

import contextlib
import signal
import subprocess
from pathlib import Path
from typing import Any

from testbed.errors import RunError
from testbed.product import Command
from testbed.system import add_nice_prefix, read_process_status


class PausableProcess(subprocess.Popen[bytes]):
    def __init__(self, command: Command, nice_value: int = 0, **options: Any) -> None:
        # The kernel sends SIGCONT to an orphaned process group, which the runner's group becomes
        # when the launching shell exits. A group whose parent is the runner is never orphaned.
        super().__init__(add_nice_prefix(command, nice_value), process_group=0, **options)
        self._is_paused = False

    def pause(self) -> None:
        self._is_paused = True
        self.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        """Raises RunError if the pause has already ended, since the record would be false."""
        if self._is_paused and not self._is_stopped() and self.poll() is None:
            raise RunError(f"process {self.pid} was continued during its pause: {self.args!r}")
        self._is_paused = False
        self.send_signal(signal.SIGCONT)

    def _is_stopped(self) -> bool:
        """SIGSTOP stays pending for as long as no thread gets a core or leaves a system call."""
        directory = Path(f"/proc/{self.pid}")
        if int(read_process_status(directory).get("ShdPnd", "0"), 16) >> signal.SIGSTOP - 1 & 1:
            return True
        with contextlib.suppress(FileNotFoundError):
            statuses = map(read_process_status, (directory / "task").iterdir())
            return any(status.get("State", "").startswith("T") for status in statuses)
        return False
