"""Regression: one ZIP request for a manifest of one chunk blocks the gateway's event loop for
minutes.

The manifest is a valid tree of 2**19 directories that share one padded index block. The test
pays for the chunk and stores it by the documented protocol, requests the archive, disconnects, and
then requests the home page. The control omits the padding.
"""

import base64
import hashlib
import hmac
import os
import socket
import struct
import subprocess
import time

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from harness import wire
from harness.connectors import run_gateway, run_mount, send_request
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB  # fmt: skip
from harness.formats import derive_home_key

GET_BEACON, PAY, GET_ATTESTATION, STORE_CHUNK = 60, 66, 22, 24
CREDIT = 3
ED25519_PKCS8_PREFIX = bytes.fromhex("302e020100300506032b657004220420")
LEVEL_COUNT = 19
PADDING_SIZE = 0 if IS_CONTROL else 1_000_000
TIMEOUT_S = 120


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(*fields):
    """Each field is (number, int or bytes)."""
    return b"".join(
        encode_varint(number << 3) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields
    )


def find_field(message, number):
    stream = iter(message)

    def read_varint():
        byte = next(stream)
        return byte if byte < 128 else byte & 127 | read_varint() << 7

    while True:
        tag, value = read_varint(), read_varint()
        if tag & 7 == 2:
            value = bytes([next(stream) for _ in range(value)])
        if tag >> 3 == number:
            return value


def call_method(context, devnet, process, method, body, payload=b""):
    with wire.open_connection(context, devnet.network_file, process["endpoint"]) as connection:

        def send_data(data):
            if data:
                connection.sendall(struct.pack(">BII", wire.DATA, 1, len(data)) + data)

        sizes = (len(body), len(payload), MIB)
        connection.sendall(struct.pack(">BIHBIII", wire.REQUEST, 1, method, wire.CLIENT, *sizes))
        # A payload of up to 16 KiB needs no credit.
        send_data(body + payload if len(payload) <= 16384 else body)
        reader, status, size, content = connection.makefile("rb"), None, 0, b""
        while status is None or len(content) < size:
            frame_type = reader.read(5)[0]
            if frame_type == wire.RESPONSE:
                status, _, size, _ = struct.unpack(">HIII", reader.read(14))
            elif frame_type == wire.DATA:
                content += reader.read(int.from_bytes(reader.read(4)))
            elif frame_type == CREDIT:
                credit = int.from_bytes(reader.read(4))
                send_data(payload[:credit])
                payload = payload[credit:]
            else:
                raise RuntimeError(f"unexpected frame type {frame_type}")
    if status != 0:
        raise RuntimeError(f"method {method} failed with status {status}: {content!r}")
    return content


def save_chunk(devnet, key_path, chunk):
    context = wire.create_tls_context(key_path)
    seed = derive_home_key(devnet.client.home, b"account")
    command = ["openssl", "pkey", "-inform", "DER", "-out", key_path]
    subprocess.run(command, input=ED25519_PKCS8_PREFIX + seed, check=True)
    command = ["openssl", "req", "-x509", "-key", key_path, "-subj", "/CN=peer"]
    key_path.write_bytes(key_path.read_bytes() + subprocess.check_output(command))
    context.load_cert_chain(key_path)
    status = devnet.run_command("status")
    address = hashlib.sha256(chunk).digest()
    beacon = find_field(call_method(context, devnet, status["ledger"], GET_BEACON, b""), 1)
    request = encode_message((1, address), (2, beacon))
    answers = [
        call_method(context, devnet, node, GET_ATTESTATION, request) for node in status["nodes"]
    ]
    quotes = [(2, find_field(find_field(answer, 1), 2)) for answer in answers]
    payment = encode_message((1, os.urandom(32)), (2, encode_message((1, address), *quotes)))
    proof = find_field(
        find_field(call_method(context, devnet, status["ledger"], PAY, payment), 1), 1
    )
    for node in status["nodes"]:
        call_method(context, devnet, node, STORE_CHUNK, request + encode_message((3, proof)), chunk)


def create_manifest(names=(b"a", b"b"), level_count=LEVEL_COUNT):
    """Returns the chunk and its link."""
    chunk, block_key = bytearray(), bytes(32)

    def derive_record_key(index):
        return hmac.digest(block_key, index.to_bytes(4), "sha256")

    def append_ciphertext(key, plaintext):
        chunk.extend(
            Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor().update(plaintext)
        )

    def encode_span(offset, entry_count):
        return encode_message(
            (3, offset), (4, len(chunk) - offset), (5, block_key), (7, entry_count), (8, b"a")
        )

    def append_directories(names, *fields):
        offset = len(chunk)
        for index, name in enumerate(names):
            body = encode_message((1, name), (2, 1), (3, 0o755), *fields)
            append_ciphertext(derive_record_key(index), struct.pack(">BH", 2, 3 + len(body)) + body)
        return offset

    entry_count = 1
    span = encode_span(append_directories([b"a"]), entry_count)
    offset = len(chunk)
    padding = encode_message((15, 0)) * (PADDING_SIZE // 2)
    append_ciphertext(block_key, encode_message((1, span)) + padding)
    fields = [(7, 1), (8, encode_span(offset, entry_count))]
    for _ in range(level_count):
        entry_count = len(names) * (entry_count + 1)
        fields = [(8, encode_span(append_directories(names, *fields), entry_count))]
    offset = append_directories([b"card"], *fields)
    body = hashlib.sha256(chunk).digest() + derive_record_key(0)
    body += struct.pack(">IHB", offset, len(chunk) - offset, 0)
    word = base64.urlsafe_b64encode(body + hashlib.sha256(b"lark1" + body).digest()[:4])
    return bytes(chunk), "lark1" + word.decode().rstrip("=")


def test_gateway_responds_despite_padded_manifest(directory):
    chunk, link = create_manifest()
    with (
        run_devnet(directory / "net", 5) as devnet,
        run_gateway(devnet, directory / "gateway.log") as gateway,
    ):
        save_chunk(devnet, directory / "key.pem", chunk)
        if (status := send_request(gateway.address, f"/{link}/")[0]) != 200:
            raise RuntimeError(f"the listing has status {status}, expected 200")
        with socket.create_connection(tuple(gateway.address.split(":"))) as connection:
            connection.sendall(f"GET /{link}/?format=zip HTTP/1.0\r\n\r\n".encode())
            time.sleep(0.5)
        status, _, duration_s = send_request(gateway.address, "/", timeout_s=TIMEOUT_S)
        gateway.process.terminate()
        time.sleep(5)
        exit_status = gateway.process.poll()
    message = f"home page: {status} after {duration_s:.0f} s"
    assert_no_bug(status != 200, f"{message}; exit status 5 s after SIGTERM: {exit_status}")


def test_mount_has_the_depth_limit_of_other_readers(directory):
    max_depth = 273
    chunk, link = create_manifest([b"a"], 2 * max_depth)
    with run_devnet(directory / "net", 5) as devnet:
        save_chunk(devnet, directory / "key.pem", chunk)
        with run_mount(devnet, link, directory / "mount", directory / "mount.log"):
            depth = 0
            while os.access(directory / "mount" / ("a/" * (depth + 1)), os.F_OK):
                depth += 1
    assert_no_bug(depth != max_depth, f"the mount shows {depth} levels, expected {max_depth}")
