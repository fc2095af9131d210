"""System programs, and the kernel's accounting of processes and network devices."""

import os
import subprocess
from pathlib import Path

from testbed.errors import RunError


def run_program(*words: object, stdin: str = "") -> str:
    command = [str(word) for word in words]
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RunError(f"{' '.join(command)}: status {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def add_nice_prefix(command: list[str], nice_value: int = 0) -> list[str]:
    """Returns a command line that runs at `nice_value`, instead of the calling thread's."""
    increment = nice_value - os.getpriority(os.PRIO_PROCESS, 0)
    return ["nice", "-n", str(increment), *command] if increment else command


def read_process_status(directory: Path) -> dict[str, str]:
    """`directory` is that of a process or thread in /proc. Returns nothing if it has exited."""
    try:
        lines = (directory / "status").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return {}
    return {key: value.strip() for key, value in (line.split(":", 1) for line in lines)}


def read_process_usage(pid: int) -> dict[str, float]:
    """Returns nothing for a process that has exited."""
    directory = Path(f"/proc/{pid}")
    try:
        status = read_process_status(directory)
        return {
            "rss_kib": int(status["VmRSS"].split()[0]),
            "peak_rss_kib": int(status["VmHWM"].split()[0]),
            "cpu_s": _read_cpu_s(directory),
            "descriptor_count": len(list((directory / "fd").iterdir())),
        }
    except (FileNotFoundError, ProcessLookupError, KeyError):
        return {}


def read_thread_usage(pid: int) -> dict[str, float]:
    """Returns nothing if the process or one of its threads exits meanwhile."""
    try:
        return {"busiest_thread_cpu_s": max(map(_read_cpu_s, Path(f"/proc/{pid}/task").iterdir()))}
    except (FileNotFoundError, ProcessLookupError, ValueError):
        return {}


def _read_cpu_s(directory: Path) -> float:
    user_ticks, system_ticks = (directory / "stat").read_text().rsplit(")")[-1].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def read_cpu_ticks() -> dict[str, int]:
    """Returns the time of the usable cores since the boot. `idle` includes `io_wait`."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    rows = (map(int, words[1:9]) for words in lines if words[0] in names)
    ticks = [sum(column) for column in zip(*rows, strict=True)]
    return {"idle": sum(ticks[3:5]), "io_wait": ticks[4], "steal": ticks[7], "total": sum(ticks)}


def read_device_counters() -> dict[str, dict[str, int]]:
    counters = {}
    for line in Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]:
        name, columns = line.split(":")
        values = [int(value) for value in columns.split()]
        counters[name.strip()] = {
            "received_bytes": values[0],
            "sent_bytes": values[8],
            "sent_packet_count": values[9],
            "send_drop_count": values[11],
        }
    return counters
