"""An account's free catalog records must stay within 1 MiB plus 0.4% of what its credits buy.

An account with a deposit of 1 unit rotates its key once, and then repeats that RotateKey request
with other values of catalog_value. Each proof that the ledger returns is used to store the record
on a node. The control sends the same values with SyncCatalog.
"""

import hashlib
import json
import os
from concurrent.futures import ThreadPoolExecutor

from nacl.signing import SigningKey

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import NODE_PORT, LedgerNetwork
from harness.rpc import (
    RpcConnection,
    create_context_from_seed,
    decode_fields,
    encode_field,
    format_account,
)

PUSH_CHUNK, OPEN_ACCOUNT, SYNC_CATALOG, ROTATE_KEY = 44, 64, 70, 71
RECORD_SIZE = 128
THREAD_COUNT = 16
RECORDS_PER_THREAD = 1000
MAX_EXPECTED_BYTES = (1 << 20) + 100 * RECORD_SIZE
ADDRESSES = [f"127.10.{index}.1" for index in range(6)]


def test_repeated_rotation_stays_within_catalog_quota(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {}, addresses=ADDRESSES)
    network.start_ledgers()
    network.add_nodes(5)
    old_key, new_key = SigningKey.generate(), SigningKey.generate()
    context = create_context_from_seed(directory / "account.pem", bytes(old_key))
    account_key = bytes(old_key.verify_key)
    account = format_account(account_key)
    RpcConnection(context, network.network_file, network.endpoints[0]).call_method(OPEN_ACCOUNT)
    network.run_command("deposit", account, 1, "--reference", "one-unit")

    network_id = bytes.fromhex(json.loads(network.network_file.read_text())["network_id"])
    statement = encode_field(1, account_key)
    signature = new_key.sign(b"larkspur.wire.KeyAcceptance\0" + network_id + statement).signature
    rotation = encode_field(1, bytes(new_key.verify_key))
    rotation += encode_field(2, encode_field(1, statement) + encode_field(2, signature))

    def store_records(_: int) -> str:
        ledger = RpcConnection(context, network.network_file, network.endpoints[0])
        node = RpcConnection(context, network.network_file, f"{ADDRESSES[1]}:{NODE_PORT}")
        for _ in range(RECORDS_PER_THREAD):
            value = os.urandom(RECORD_SIZE)
            if IS_CONTROL:
                status, body, _ = ledger.call_method(SYNC_CATALOG, encode_field(2, value))
            else:
                status, body, _ = ledger.call_method(ROTATE_KEY, rotation + encode_field(3, value))
            if status != 0:
                return body.decode()
            proof = decode_fields(body).get(5 if IS_CONTROL else 1, [b""])[0]
            address = hashlib.sha256(value).digest()
            node.call_method(PUSH_CHUNK, encode_field(1, address) + encode_field(2, proof), value)
        return "no refusal"

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        print(set(executor.map(store_records, range(THREAD_COUNT))))
    status = network.fetch_node_status(0)
    segments = (network.get_data_directory(0) / "chunks").glob("*.segment")
    assert_no_bug(
        status["stored_bytes"] > MAX_EXPECTED_BYTES,
        f"a node stores {status['chunk_count']} unpaid records of one account, with "
        f"{status['stored_bytes']} bytes ({sum(p.stat().st_size for p in segments) >> 20} MiB on "
        f"its disk); the quota allows {MAX_EXPECTED_BYTES}",
    )
