"""A link with a fixed delay between two TUN devices, for kernels without netem."""

import fcntl
import os
import select
import struct
import threading
import time
from collections import deque
from contextlib import ExitStack, suppress

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
STOP_CHECK_INTERVAL_S = 0.1


def open_tunnel(stack: ExitStack, name: str) -> int:
    """Creates the device `name` in the thread's network namespace, and returns its descriptor."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    stack.callback(os.close, descriptor)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    return descriptor


def start_delay_line(stack: ExitStack, first: int, second: int, delay_s: float) -> None:
    """Passes packets between the tunnels `first` and `second` until `stack` is closed."""
    is_stopped = threading.Event()

    def forward_packets() -> None:
        packets: deque[tuple[float, int, bytes]] = deque()
        while not is_stopped.is_set():
            timeout_s = packets[0][0] - time.monotonic() if packets else STOP_CHECK_INTERVAL_S
            for source in select.select([first, second], [], [], max(timeout_s, 0))[0]:
                target = second if source == first else first
                packets.append((time.monotonic() + delay_s, target, os.read(source, 65536)))
            while packets and packets[0][0] <= time.monotonic():
                # A write fails while the device is down.
                with suppress(OSError):
                    os.write(*packets.popleft()[1:])

    thread = threading.Thread(target=forward_packets)
    thread.start()
    stack.callback(thread.join)
    stack.callback(is_stopped.set)
