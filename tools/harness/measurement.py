"""Measures the time, CPU and memory of commands and of running processes."""

import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import psutil


@dataclass(frozen=True)
class Measurement:
    elapsed_s: float
    cpu_s: float
    peak_mib: float
    stdout: bytes


def measure_command(command: list[str], output_path: Path | None = None) -> Measurement:
    """Runs a command that must succeed. Its output goes to `output_path` if that is given."""
    with output_path.open("wb") if output_path else tempfile.TemporaryFile() as output:
        start_time = time.monotonic()
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE) as process:
            assert process.stderr is not None
            stderr = process.stderr.read().decode(errors="replace")
            _, status, usage = os.wait4(process.pid, 0)
        elapsed_s = time.monotonic() - start_time
        output.seek(0)
        stdout = b"" if output_path else output.read()
    if status != 0:
        raise RuntimeError(
            f"{command} ended with wait status {status}: {stdout[-500:]!r}\n{stderr}"
        )
    return Measurement(elapsed_s, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024, stdout)


def get_cpu_seconds(pids: list[int]) -> float:
    return float(sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids))


def get_memory_mib(pid: int, field: str) -> float:
    """`field` is VmRSS for the current resident size, or VmHWM for its peak."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:")) / 1024


def wait_for_file_io(pid: int, byte_count: int) -> None:
    """Returns once the process has read, or has written, `byte_count` bytes of files."""
    process = psutil.Process(pid)
    while process.status() != psutil.STATUS_ZOMBIE:
        counters = process.io_counters()
        if max(counters.read_chars, counters.write_chars) >= byte_count:
            return
        time.sleep(0.005)
    raise RuntimeError(f"process {pid} exited before it transferred {byte_count} bytes")
