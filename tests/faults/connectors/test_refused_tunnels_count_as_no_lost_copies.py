"""A proxy that others keep full opens five tunnels to nodes, and refuses all later ones.

`verify` must not count the nodes that it cannot reach as lost copies. The control has no limit.
"""

import itertools
import select
import socket
import socketserver
import threading
from contextlib import suppress

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug

TUNNEL_INDEXES = itertools.count()
EXEMPT_ENDPOINTS: set[str] = set()


class TunnelHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with suppress(OSError, IndexError):
            host, port = self.request.recv(4096).decode().split()[1].split(":")
            is_exempt = IS_CONTROL or f"{host}:{port}" in EXEMPT_ENDPOINTS
            if not is_exempt and next(TUNNEL_INDEXES) >= 5:
                self.request.sendall(b"HTTP/1.1 503 Service Unavailable\r\n\r\n")
                return
            with socket.create_connection((host, int(port))) as target:
                self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                peers = {target: self.request, self.request: target}
                while True:
                    source = select.select(list(peers), [], [])[0][0]
                    if not (data := source.recv(65536)):
                        return
                    peers[source].sendall(data)


def test_refused_tunnels_count_as_no_lost_copies(directory):
    with (
        socketserver.ThreadingTCPServer(("127.0.0.1", 8888), TunnelHandler) as server,
        run_devnet(directory / "network", 8) as devnet,
    ):
        EXEMPT_ENDPOINTS.add(devnet.run_command("status")["ledger"]["endpoint"])
        threading.Thread(target=server.serve_forever, daemon=True).start()
        (directory / "clip").write_text("clip")
        link = devnet.client.run_command("put", directory / "clip", "--verify")["link"]
        options = ("--proxy", "http://127.0.0.1:8888", "--retry-for", 10)
        output = devnet.client.try_command("verify", link, *options).output
        server.shutdown()
    names_proxy = "proxy" in output.get("error", {}).get("message", "")
    assert_no_bug(
        output.get("result") in ("under_replicated", "damaged")
        or (output.get("result") != "intact" and not names_proxy),
        f"verify: {output}",
    )
