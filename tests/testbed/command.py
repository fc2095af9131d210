"""Runs one short-lived product command, and observes it from outside."""

import contextlib
import hashlib
import json
import os
import re
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import IO, Any

from testbed.process import PausableProcess
from testbed.product import Command
from testbed.system import read_process_usage, read_thread_usage

POLL_INTERVAL_S = 0.2
STDERR_TAIL_LINE_COUNT = 10
PROGRESS_KEYS = ("phase", "completed", "paid_amount")
REBUILT_CHUNK_PATTERN = re.compile(r"no node delivered chunk ([0-9a-f]{64})")


class ObservedCommand:
    def __init__(
        self,
        command: Command,
        stdin: Iterable[bytes] = (),
        group_id: int | None = None,
        log_file: Path = Path(os.devnull),
    ) -> None:
        """Stdout is parsed if the command has `--json`, and hashed otherwise."""
        self._command = command
        self._stdin = stdin
        self._group_id = group_id
        self._log_file = log_file
        self._crash_requested = threading.Event()
        self._started = time.time()
        self._process: PausableProcess | None = None

    def crash(self) -> None:
        self._crash_requested.set()

    def pause(self) -> None:
        if self._process:
            self._process.pause()

    def resume(self) -> None:
        if self._process:
            self._process.resume()

    def run(self, is_expired: Callable[[], bool]) -> dict[str, Any]:
        """Returns the fields of a `command` event. Kills the process once `is_expired()`."""
        pipe = subprocess.PIPE
        with (
            PausableProcess(
                self._command,
                stdin=pipe,
                stdout=pipe,
                stderr=pipe,
                group=self._group_id,
            ) as process,
            self._log_file.open("ab") as log,
            ThreadPoolExecutor() as pool,
        ):
            assert process.stdin and process.stdout and process.stderr
            self._process = process
            writer = pool.submit(self._write_stdin, process.stdin)
            stdout = pool.submit(self._read_stdout, process.stdout)
            stderr = pool.submit(self._read_stderr, process.stderr, log)
            waiter = pool.submit(self._wait_for_exit, process.pid)
            observation: dict[str, Any] = {"killed_by": None}
            while not waiter.done():
                usage = read_process_usage(process.pid) | read_thread_usage(process.pid)
                for name, value in usage.items():
                    observation[name] = max(value, observation.get(name, 0))
                if self._crash_requested.is_set() or is_expired():
                    reason = "crash" if self._crash_requested.is_set() else "timeout"
                    observation["killed_by"] = reason
                    process.kill()
                wait([waiter], timeout=POLL_INTERVAL_S)
            writer.result()
            observation |= stdout.result() | stderr.result()
            return {
                "arguments": self._command[1:],
                "started": round(self._started, 3),
                "elapsed_s": waiter.result(),
                "exit_status": process.wait(),
                **observation,
            }

    def _get_elapsed_s(self) -> float:
        return round(time.time() - self._started, 3)

    def _wait_for_exit(self, pid: int) -> float:
        # WNOWAIT leaves the exit status to Popen, whose kill() may already have collected it.
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        return self._get_elapsed_s()

    def _write_stdin(self, pipe: IO[bytes]) -> None:
        with contextlib.suppress(BrokenPipeError), pipe:
            pipe.writelines(self._stdin)

    def _read_stdout(self, pipe: IO[bytes]) -> dict[str, Any]:
        if "--json" in self._command:
            text = pipe.read().decode(errors="replace")
            try:
                return {"stdout": json.loads(text)}
            except json.JSONDecodeError:
                return {"stdout": None, "stdout_text": text}
        digest, length, first_byte_s = hashlib.sha256(), 0, None
        mib_times_s: list[float] = []
        while block := os.read(pipe.fileno(), 1 << 20):
            first_byte_s = first_byte_s or self._get_elapsed_s()
            length += len(block)
            mib_times_s += [self._get_elapsed_s()] * ((length >> 20) - len(mib_times_s))
            digest.update(block)
        return {
            "output_sha256": digest.hexdigest(),
            "output_bytes": length,
            "first_byte_s": first_byte_s,
            "mib_times_s": mib_times_s,
        }

    def _read_stderr(self, pipe: IO[bytes], log: IO[bytes]) -> dict[str, Any]:
        progress: list[dict[str, Any]] = []
        tail: list[str] = []
        rebuilt_addresses: list[str] = []
        for line in pipe:
            log.write(line)
            text = line.decode(errors="replace").rstrip()
            if text.startswith("{") and line.endswith(b"\n"):
                event = json.loads(text)
                state = [event[key] for key in PROGRESS_KEYS]
                delay = event["delay"] and event["delay"]["code"]
                progress.append({"time_s": self._get_elapsed_s(), "state": state, "delay": delay})
                if bottleneck := event.get("bottleneck"):
                    progress[-1]["bottleneck"] = bottleneck
            rebuilt_addresses += REBUILT_CHUNK_PATTERN.findall(text)
            tail = [*tail, text][-STDERR_TAIL_LINE_COUNT:]
        return {"progress": progress, "stderr_tail": tail, "rebuilt_addresses": rebuilt_addresses}
