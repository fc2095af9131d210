"""TLS 1.3 KeyUpdate messages on one connection must not affect the other connections of a process.

One connection with an unregistered key to the ledger and to each node sends only
KeyUpdate(update_requested), 2,000 times a second (54 KB/s), and no request. Meanwhile the real
client runs `wallet balance` and `get`. The control sends KeyUpdate(update_not_requested) instead.
"""

import ctypes
import multiprocessing
import os
import socket
import subprocess
import time
from pathlib import Path

from harness import wire
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import NODE_PORT, LedgerNetwork
from harness.rpc import RpcConnection
from harness.wire import get_server_name

ECHO_METHOD = 37
UPDATE_TYPE = 0 if IS_CONTROL else 1
UPDATE_INTERVAL_S = 0.0005
NODE_COUNT = 5
ADDRESSES = [f"127.10.{index}.1" for index in range(NODE_COUNT + 1)]

libssl = ctypes.CDLL("libssl.so.3")
for function in (libssl.TLS_client_method, libssl.SSL_CTX_new, libssl.SSL_new):
    function.restype = ctypes.c_void_p


class UpdatingConnection:
    """A TLS connection through libssl, because the ssl module lacks SSL_key_update."""

    def __init__(self, key_file: Path, server_name: str, endpoint: str) -> None:
        context = ctypes.c_void_p(libssl.SSL_CTX_new(ctypes.c_void_p(libssl.TLS_client_method())))
        libssl.SSL_CTX_use_certificate_file(context, bytes(key_file), 1)
        libssl.SSL_CTX_use_PrivateKey_file(context, bytes(key_file), 1)
        self.handle = ctypes.c_void_p(libssl.SSL_new(context))
        host, port = endpoint.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        libssl.SSL_set_fd(self.handle, self.socket.fileno())
        libssl.SSL_ctrl(self.handle, 55, ctypes.c_long(0), server_name.encode())
        libssl.SSL_set_alpn_protos(self.handle, b"\x0alarkspur/3", 11)
        if libssl.SSL_connect(self.handle) != 1:
            raise RuntimeError(f"the TLS handshake with {endpoint} failed")

    def send_key_update(self) -> None:
        libssl.SSL_key_update(self.handle, UPDATE_TYPE)
        libssl.SSL_do_handshake(self.handle)


def send_key_updates(connections: list[UpdatingConnection]) -> None:
    while True:
        for connection in connections:
            connection.send_key_update()
        time.sleep(UPDATE_INTERVAL_S)


def run_during_key_updates(connections: list[UpdatingConnection], command: list[str]) -> str:
    """Returns "ok", or how `command` failed."""
    sender = multiprocessing.Process(target=send_key_updates, args=(connections,), daemon=True)
    sender.start()
    try:
        time.sleep(0.5)
        process = subprocess.run(command, capture_output=True, text=True, timeout=90)
        return "ok" if process.returncode == 0 else process.stderr.strip().splitlines()[-1][:200]
    except subprocess.TimeoutExpired:
        return "no result within 90 s"
    finally:
        sender.kill()
        sender.join()


def test_key_update_affects_no_other_connection(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {}, addresses=ADDRESSES)
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    client = network.create_client("client", 10**9)
    (directory / "clip").write_bytes(os.urandom(3 << 20))
    link = client.run_command("put", directory / "clip")["link"]
    key_file = directory / "unregistered.pem"
    wire.create_tls_context(key_file)
    server_name = get_server_name(network.network_file)
    node_endpoints = [f"{address}:{NODE_PORT}" for address in ADDRESSES[1:]]

    reader_context = wire.create_tls_context(directory / "reader.pem")
    corrupted_count = 0
    for _ in range(10):
        reader = RpcConnection(reader_context, network.network_file, node_endpoints[0])
        reader.call_method(ECHO_METHOD)
        updater = UpdatingConnection(key_file, server_name, node_endpoints[0])
        for _ in range(2):
            time.sleep(0.02)
            updater.send_key_update()
        time.sleep(0.005)
        try:
            reader.call_method(ECHO_METHOD)
        except OSError as error:
            corrupted_count += 1
            print(f"Echo on another connection: {error}")

    balance_result = run_during_key_updates(
        [UpdatingConnection(key_file, server_name, network.endpoints[0])],
        client.build_command("wallet", "balance"),
    )
    print(f"wallet balance: {balance_result}")
    get_result = run_during_key_updates(
        [UpdatingConnection(key_file, server_name, endpoint) for endpoint in node_endpoints],
        client.build_command("get", link, directory / "copy", "--retry-for", "30s"),
    )
    is_broken = corrupted_count > 0 or balance_result != "ok" or get_result != "ok"
    assert_no_bug(
        is_broken,
        f"two KeyUpdates corrupted another connection in {corrupted_count} of 10 attempts; "
        f"wallet balance: {balance_result}; get: {get_result}",
    )
