"""A gateway or a mount, which may hang or crash without failing the set-up."""

import http.client
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.devnet import Client, Devnet
from harness.programs import Json, build_command, wait_until


@dataclass(frozen=True)
class Gateway:
    process: subprocess.Popen[bytes]
    address: str


@contextmanager
def run_server(
    command: list[str], log_path: Path, **options: Any
) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("ab") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, **options)
    try:
        yield process
    finally:
        process.terminate()
        try:
            process.wait(10)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


@contextmanager
def run_gateway(devnet: Devnet, log_path: Path, *options: object) -> Iterator[Gateway]:
    command = build_command(
        "larkspur", "gateway", "--network", devnet.network_file, "--listen", "127.0.0.1:0", *options
    )
    with run_server(command, log_path) as process:
        addresses = wait_until(
            lambda: re.findall("http://([^/]+)/LINK", log_path.read_text()), 30, "gateway start"
        )
        yield Gateway(process, addresses[0])


@contextmanager
def run_mount(
    devnet: Devnet, link: str, mount_point: Path, log_path: Path, *options: object
) -> Iterator[subprocess.Popen[bytes]]:
    command = build_command(
        "larkspur", "mount", "--network", devnet.network_file, link, mount_point, *options
    )
    with run_server(command, log_path) as process:
        wait_until(mount_point.is_mount, 60, "the link is mounted")
        yield process


def start_gateway(
    stack: ExitStack,
    client: Client,
    log_path: Path,
    retry_duration: str = "5s",
    *options: str,
    serves_names: bool = True,
) -> str:
    """Returns the address of a gateway, which by default serves the names of the client's home."""
    options += ("--local-names",) if serves_names else ()
    options += ("--listen", "127.0.0.1:0", "--retry-for", retry_duration)
    stack.enter_context(run_server(client.build_command("gateway", *options), log_path))
    addresses = wait_until(lambda: re.findall("http://([^/]+)/", log_path.read_text()), 30, "start")
    return str(addresses[0])


def send_request(
    address: str,
    path: str,
    headers: dict[str, str] | None = None,
    method: str = "GET",
    timeout_s: float = 60,
) -> tuple[int | str, bytes, float]:
    """Returns (status, body, elapsed seconds). The status is "timeout" or "short" on a failure."""
    start_time = time.monotonic()
    status: int | str
    with closing(http.client.HTTPConnection(address, timeout=timeout_s)) as connection:
        try:
            connection.request(method, path, headers=headers or {})
            response = connection.getresponse()
            status, body = response.status, response.read()
        except TimeoutError:
            status, body = "timeout", b""
        except http.client.IncompleteRead as error:
            status, body = "short", error.partial
    return status, body, time.monotonic() - start_time


def signal_nodes(nodes: Iterable[Json], signal_number: int = signal.SIGKILL) -> None:
    for node in nodes:
        if node["pid"]:
            os.kill(node["pid"], signal_number)
