"""A `get` that a signal has left unfinished."""

import signal
from pathlib import Path

from harness.devnet import Client
from harness.fault_test import require_condition
from harness.footage import MIB
from harness.programs import wait_until


def count_partial_bytes(output_directory: Path) -> int:
    paths = output_directory.glob(".larkspur-partial-*/*/*")
    return sum(path.stat().st_blocks * 512 for path in paths)


def start_and_interrupt_get(client: Client, name: str, output_directory: Path) -> None:
    """Sends SIGINT once the partial files have 10 MiB."""
    process = client.start_command("get", name, output_directory, "--bwlimit", "5M")
    wait_until(lambda: count_partial_bytes(output_directory) >= 10 * MIB, 120, "10 MiB are fetched")
    process.send_signal(signal.SIGINT)
    process.communicate()
    require_condition(process.returncode != 0, "SIGINT has stopped get")
