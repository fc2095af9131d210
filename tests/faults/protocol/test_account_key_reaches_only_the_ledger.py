"""Only the ledger may see the account key, and a proxy must see no account.

`larkspur wallet balance --proxy` runs through an HTTP proxy that answers the TLS handshake itself,
with a key of its own and no ALPN protocol. In the control the proxy selects the ALPN protocol.
"""

import contextlib
import socket
import ssl
import threading

from harness import wire
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import LedgerNetwork

CERTIFICATE_MESSAGE_TYPE = 11
PUBLIC_KEY_SIZE = 32


def run_proxy(listener: socket.socket, context: ssl.SSLContext) -> None:
    while True:
        connection, _ = listener.accept()
        with contextlib.suppress(OSError), connection:
            connection.settimeout(2)
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            context.wrap_socket(connection, server_side=True).close()


def test_account_key_reaches_only_the_ledger(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {})
    network.start_ledgers()
    client = network.create_client("client", 1000)
    account_key = bytes.fromhex(client.get_account())[:PUBLIC_KEY_SIZE]

    received_messages: list[tuple[int, bytes]] = []

    def record_message(_socket, direction, _version, _content_type, message_type, data) -> None:
        if direction == "read":
            received_messages.append((int(message_type), bytes(data)))

    wire.create_tls_context(directory / "proxy.pem")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "proxy.pem")
    context.verify_mode = ssl.CERT_REQUIRED
    context._msg_callback = record_message
    if IS_CONTROL:
        context.set_alpn_protocols(["larkspur/3"])
    listener = socket.create_server(("127.0.0.1", 3128))
    threading.Thread(target=run_proxy, args=(listener, context), daemon=True).start()

    outcome = client.try_command("wallet", "balance", "--proxy", "http://127.0.0.1:3128")
    print(outcome.stderr.strip().splitlines()[-1])
    if not received_messages:
        raise RuntimeError("the client did not start a TLS handshake through the proxy")
    key_count = sum(
        message_type == CERTIFICATE_MESSAGE_TYPE and account_key in data
        for message_type, data in received_messages
    )
    assert_no_bug(
        key_count > 0, f"the proxy decrypted {key_count} certificates with the account key"
    )
