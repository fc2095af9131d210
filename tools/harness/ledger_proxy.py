"""A TCP proxy that delays or holds the ledger's replies."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable

Segments = queue.Queue[tuple[float, bytes]]


class LedgerProxy:
    """Replies are delayed by `reply_delay_s`, and held while `hold_replies` returns true."""

    def __init__(self, listen_address: tuple[str, int], target_address: tuple[str, int]) -> None:
        self.reply_delay_s = 0.0
        self.hold_replies: Callable[[], bool] = lambda: False
        self._target_address = target_address
        self._sockets: list[socket.socket] = []
        self._listener = socket.create_server(listen_address, backlog=512)
        _start_thread(self._accept_connections)

    def close_connections(self) -> None:
        sockets, self._sockets = self._sockets, []
        for connection in sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self) -> None:
        while True:
            caller, _ = self._listener.accept()
            try:
                ledger = socket.create_connection(self._target_address)
            except OSError:
                caller.close()
                continue
            self._sockets += [caller, ledger]
            for source, target in ((caller, ledger), (ledger, caller)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                segments = Segments()
                _start_thread(self._read_segments, source, segments)
                _start_thread(self._write_segments, target, segments, source is ledger)

    def _read_segments(self, source: socket.socket, segments: Segments) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                segments.put((time.monotonic(), data))
        segments.put((time.monotonic(), b""))

    def _write_segments(self, target: socket.socket, segments: Segments, is_reply: bool) -> None:
        with contextlib.suppress(OSError):
            while True:
                arrival_time, data = segments.get()
                if is_reply:
                    time.sleep(max(0, arrival_time + self.reply_delay_s - time.monotonic()))
                    while self.hold_replies():
                        time.sleep(0.05)
                if not data:
                    break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def _start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()
