"""Copies the event logs of node hosts to the ledger's host while they grow.

A lost host takes its disk with it, and the checker dates the loss to the end of its log.
"""

import contextlib
import shutil
import socket
import socketserver
import threading
from collections.abc import Iterator
from pathlib import Path

from testbed.placement import LEDGER_PORT
from testbed.plan import Plan

MIRROR_PORT = LEDGER_PORT - 1
"""Outside the ports that partitions block."""
SEND_INTERVAL_S = 2
SOCKET_TIMEOUT_S = 30


def get_mirror_path(ledger_output: Path, host: int) -> Path:
    return ledger_output / "mirrors" / f"{host}.jsonl"


def mirror_logs(plan: Plan, host: int, event_file: Path) -> contextlib.AbstractContextManager[None]:
    """Does the part of `host`. A run that loses the ledger or a client is invalid anyway."""
    if plan.is_shaped:
        return contextlib.nullcontext()
    endpoint = (plan.hosts[plan.ledger.host], MIRROR_PORT)
    if host == plan.ledger.host:
        return _receive_logs(endpoint, event_file.parent)
    if any(client.host == host for client in (*plan.clients, *plan.verifiers)):
        return contextlib.nullcontext()
    return _send_log(endpoint, host, event_file)


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN


@contextlib.contextmanager
def _receive_logs(endpoint: tuple[str, int], output_directory: Path) -> Iterator[None]:
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError, ValueError), self.request.makefile("rb") as stream:
                path = get_mirror_path(output_directory, int(stream.readline()))
                path.parent.mkdir(exist_ok=True)
                path.touch()
                # Each connection repeats the log from its start, and must not shorten the copy.
                with path.open("r+b", buffering=0) as file:
                    while data := stream.read1():
                        file.write(data)

    with _Server(endpoint, Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


@contextlib.contextmanager
def _send_log(endpoint: tuple[str, int], host: int, event_file: Path) -> Iterator[None]:
    stopping = threading.Event()

    def send_until_stopped() -> None:
        while not stopping.wait(SEND_INTERVAL_S):
            with (
                contextlib.suppress(OSError),
                socket.create_connection(endpoint, SOCKET_TIMEOUT_S) as connection,
                connection.makefile("wb") as stream,
                event_file.open("rb") as file,
            ):
                stream.write(b"%d\n" % host)
                while not stopping.wait(SEND_INTERVAL_S):
                    shutil.copyfileobj(file, stream)
                    stream.flush()

    threading.Thread(target=send_until_stopped, daemon=True).start()
    try:
        yield
    finally:
        stopping.set()
