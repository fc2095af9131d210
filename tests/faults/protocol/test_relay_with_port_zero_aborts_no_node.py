"""A peer's node record must not be able to abort another node.

A mock with one registered identity announces a record with TCP port 0, which its firewall forwards
to its listener, and serves as a correct relay. Four unchanged nodes with closed inbound ports then
join and choose their relays. In the control the record has port 1.
"""

import contextlib
import json
import socket
import ssl
import struct
import subprocess
import threading
import time

from nacl.signing import SigningKey

from harness import wire
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import NODE_PORT, LedgerNetwork
from harness.node_process import NodeProcess
from harness.programs import wait_until
from harness.rpc import RpcConnection, create_context_from_seed, decode_fields, encode_field
from harness.wire import encode_address

PING, GOSSIP, RESERVE_RELAY, RELAY, DELIVER = 2, 8, 10, 26, 27
UNSUPPORTED_STATUS, ACTIVE_STATE, LISTENER_STREAM_BIT = 6, 3, 1 << 31
ANNOUNCED_PORT = 1 if IS_CONTROL else 0
MOCK_HOST = "127.20.0.1"
ADDRESSES = [f"127.10.{index}.1" for index in range(4)]


def encode_response(stream_id: int, status: int, body: bytes) -> bytes:
    head = struct.pack(">BIHIII", wire.RESPONSE, stream_id, status, 0, len(body), 0)
    return head + struct.pack(">BII", wire.DATA, stream_id, len(body)) + body


def answer_message(stream_id: int, method_or_status: int, body: bytes, peer_host: str) -> bytes:
    if stream_id & LISTENER_STREAM_BIT:
        return encode_response(stream_id ^ LISTENER_STREAM_BIT, method_or_status, body)
    if method_or_status == RELAY:
        request = decode_fields(body)[2][0]
        return wire.encode_request(stream_id | LISTENER_STREAM_BIT, DELIVER, wire.CONTROL, request)
    if method_or_status == RESERVE_RELAY:
        return encode_response(stream_id, 0, encode_field(1, encode_address(peer_host)))
    return encode_response(stream_id, 0 if method_or_status == PING else UNSUPPORTED_STATUS, b"")


def serve_connection(context: ssl.SSLContext, connection: socket.socket, peer_host: str) -> None:
    with (
        contextlib.suppress(OSError, struct.error),
        context.wrap_socket(connection, server_side=True) as stream,
    ):
        reader, messages = stream.makefile("rb"), {}
        while True:
            frame_type, stream_id = struct.unpack(">BI", reader.read(5))
            fields = reader.read((15, 14, 4, 4, 1, 0)[frame_type])
            data = reader.read(int.from_bytes(fields)) if frame_type == wire.DATA else b""
            if frame_type in (wire.REQUEST, wire.RESPONSE):
                head = struct.unpack(">HIII" if frame_type else ">HBIII", fields)
                messages[stream_id] = (head[0], head[2], bytearray())
            if stream_id not in messages:
                continue
            method_or_status, body_size, body = messages[stream_id]
            body += data
            if len(body) == body_size:
                del messages[stream_id]
                stream.sendall(answer_message(stream_id, method_or_status, bytes(body), peer_host))


def accept_connections(context: ssl.SSLContext, listener: socket.socket) -> None:
    while True:
        connection, (peer_host, _) = listener.accept()
        arguments = (context, connection, peer_host)
        threading.Thread(target=serve_connection, args=arguments, daemon=True).start()


def test_relay_with_port_zero_aborts_no_node(directory, stack):
    rules = f"""table ip test {{
        chain output {{ type nat hook output priority -100;
            ip daddr {MOCK_HOST} tcp dport {ANNOUNCED_PORT} dnat to :{NODE_PORT}; }}
        chain input {{ type filter hook input priority 0;
            ip daddr 127.30.0.0/16 tcp dport {NODE_PORT} reject with tcp reset; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    network = LedgerNetwork(directory, stack, 1, {}, addresses=ADDRESSES)
    network.start_ledgers()
    network.add_nodes(3)
    account = network.create_client("volunteer").get_account()

    def prepare_node(host: str) -> NodeProcess:
        settings = {
            "data_dir": directory / host,
            "network": network.network_file,
            "capacity": "1G",
            "listen": f"{host}:{NODE_PORT}",
            "status_listen": f"{host}:7380",
            "invite": network.run_command("invite")["tokens"][0],
            "payout_account": account,
        }
        return stack.enter_context(NodeProcess(settings, directory / f"{host}.log"))

    prepare_node(MOCK_HOST).try_command(
        "init", "--config", directory / "mock.toml"
    ).require_success()
    identity = json.loads((directory / MOCK_HOST / "identity.json").read_text())
    seed, certificate, network_id = (
        bytes.fromhex(identity[name]) for name in ("secret_key", "certificate", "network_id")
    )
    create_context_from_seed(directory / "mock.pem", seed)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "mock.pem")
    context.set_alpn_protocols(["larkspur/3"])
    listener = socket.create_server((MOCK_HOST, NODE_PORT))
    threading.Thread(target=accept_connections, args=(context, listener), daemon=True).start()

    body = encode_field(1, certificate) + encode_field(2, encode_address(MOCK_HOST))
    body += encode_field(3, ANNOUNCED_PORT) + encode_field(4, ACTIVE_STATE)
    body += encode_field(5, 0xFFFF) + encode_field(7, 1)
    signature = SigningKey(seed).sign(b"larkspur.wire.NodeRecord\0" + network_id + body).signature
    gossip = encode_field(1, encode_field(1, body) + encode_field(2, signature))
    caller = wire.create_tls_context(directory / "caller.pem")
    for host in ADDRESSES[1:]:
        RpcConnection(caller, network.network_file, f"{host}:{NODE_PORT}").call_method(
            GOSSIP, gossip
        )
    time.sleep(3)

    nodes = [prepare_node(f"127.30.{index}.1") for index in range(4)]
    for node in nodes:
        node.start()

    def has_exited_or_joined(node: NodeProcess) -> bool:
        return node.process.poll() is not None or bool(
            node.try_command("status").output.get("relays")
        )

    wait_until(lambda: all(map(has_exited_or_joined, nodes)), 180, "the four nodes have relays")
    exited_nodes = [node for node in nodes if node.process.poll() is not None]
    for node in exited_nodes:
        print(
            f"exit status {node.process.returncode}: {node.log_path.read_text().splitlines()[-1]}"
        )
    relayed_count = sum(MOCK_HOST in str(node.try_command("status").output) for node in nodes)
    assert_no_bug(
        exited_nodes,
        f"{len(exited_nodes)} of {len(nodes)} nodes aborted; {relayed_count} use the mock as a "
        f"relay",
    )
