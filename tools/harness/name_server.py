"""A DNS server inside a network namespace."""

import socket
import struct
import threading
from typing import ClassVar

from harness.namespaces import Namespace


class NameServer:
    """Serves the A records in `addresses` at two addresses of `namespace`, unless `is_silent`."""

    RESOLVER_FILES: ClassVar = {
        "resolv.conf": "search lan\nnameserver 11.0.0.53\nnameserver 11.0.0.54\n"
    }

    def __init__(self, namespace: Namespace, addresses: dict[str, str]) -> None:
        self.addresses, self.is_silent = addresses, False
        for address in ("11.0.0.53", "11.0.0.54"):
            namespace.run_script(f"ip address add {address}/32 dev lo")
            server_socket = namespace.create_socket(socket.SOCK_DGRAM)
            server_socket.bind((address, 53))
            threading.Thread(target=self.serve_queries, args=[server_socket], daemon=True).start()

    def serve_queries(self, server_socket: socket.socket) -> None:
        while True:
            query, source = server_socket.recvfrom(512)
            if self.is_silent:
                continue
            labels, offset = [], 12
            while length := query[offset]:
                labels.append(query[offset + 1 : offset + 1 + length].decode())
                offset += 1 + length
            address = self.addresses.get(".".join(labels))
            answer = b""
            if address and query[offset + 1 : offset + 3] == b"\0\1":
                answer = struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(address)
            header = struct.pack("!HHHHH", 0x8180 if address else 0x8183, 1, bool(answer), 0, 0)
            server_socket.sendto(query[:2] + header + query[12 : offset + 5] + answer, source)
