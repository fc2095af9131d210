"""The round trip that another program on a client's link has while the client transfers."""

import contextlib
import socket
import threading
import time
from collections.abc import Iterator

from testbed.context import HostContext
from testbed.placement import LAST_PORT
from testbed.plan import ClientPlan

PROBE_INTERVAL_S = 0.1
PROBE_TIMEOUT_S = 0.9
"""Below the time after which the kernel repeats a SYN, so that a loss is not taken for a delay."""
IDLE_PROBE_COUNT = 5


@contextlib.contextmanager
def record_round_trips(context: HostContext, client: ClientPlan, operation: str) -> Iterator[None]:
    idle_ms = [_measure_round_trip_ms(context, client) for _ in range(IDLE_PROBE_COUNT)]
    loaded_ms: list[float | None] = []
    finished = threading.Event()

    def send_probes() -> None:
        while not finished.wait(PROBE_INTERVAL_S):
            loaded_ms.append(_measure_round_trip_ms(context, client))

    thread = context.recorder.start_thread(send_probes)
    try:
        yield
    finally:
        finished.set()
        thread.join()
    context.recorder.record_event(
        "round_trips", client=client.name, operation=operation, idle_ms=idle_ms, loaded_ms=loaded_ms
    )


def _measure_round_trip_ms(context: HostContext, client: ClientPlan) -> float | None:
    """Times the reset from an unused port of the ledger's address. Returns None for a loss."""
    process = context.shaped_processes.get(client.name)
    with socket.socket() as probe:
        probe.settimeout(PROBE_TIMEOUT_S)
        probe.bind((client.address, process.source_ports[0] if process else 0))
        started = time.monotonic()
        try:
            with contextlib.suppress(ConnectionRefusedError):
                probe.connect((context.plan.ledger.listen.address, LAST_PORT))
        except TimeoutError:
            return None
        return round(1000 * (time.monotonic() - started), 1)
