"""The run's clock, its event log, and the threads whose failure makes the run invalid."""

import json
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from testbed.errors import RunError


class Recorder:
    """Thread-safe. Times in the log are Unix times; merging makes them relative to the start."""

    def __init__(self, path: Path) -> None:
        self.start_time = time.time()
        self.aborted = threading.Event()
        self.stopping = threading.Event()
        self._file = path.open("a", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()

    def close(self) -> None:
        self._file.close()

    def record_event(self, kind: str, **fields: object) -> None:
        event = {"t": round(time.time(), 3), "kind": kind, **fields}
        line = json.dumps(event, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def get_elapsed_s(self) -> float:
        return time.time() - self.start_time

    def wait_until(self, at_s: float) -> bool:
        """Returns False as soon as the run is stopping."""
        return not self.stopping.wait(max(0, at_s - self.get_elapsed_s()))

    def abort_run(self, reason: str) -> None:
        self.record_event("invalid", reason=reason)
        self.aborted.set()
        self.stopping.set()

    def call_guarded(self, function: Callable[[], object]) -> None:
        try:
            function()
        except RunError as error:
            self.abort_run(str(error))
        except Exception:
            self.abort_run(traceback.format_exc())

    def start_thread(self, function: Callable[[], object]) -> threading.Thread:
        thread = threading.Thread(target=self.call_guarded, args=(function,), daemon=True)
        thread.start()
        return thread
