"""`backup` works when the ledger knows 4,000 nodes, under a seventh of the planned network.

So many processes do not fit into a test. Their valid records are added to peers.cache, as those of
nodes that are off, and the ledger then writes that file itself.
"""

import json
import os

import pytest
from nacl.signing import SigningKey

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import wait_until
from harness.rpc import encode_field
from harness.wire import encode_address

ABSENT_NODE_COUNT = 2000 if IS_CONTROL else 4000
FIRST_PORT = 20000
ACTIVE_STATE = 3


def encode_fields(*values):
    return b"".join(encode_field(number, value) for number, value in values)


def sign_statement(key, type_name, network_id, body):
    signature = key.sign(f"larkspur.wire.{type_name}\0".encode() + network_id + body).signature
    return encode_fields((1, body), (2, signature))


def create_node_record(ledger_key, network_id, host, port):
    key = SigningKey.generate()
    public_key = bytes(key.verify_key)
    body = encode_fields((1, public_key), (2, os.urandom(32)), (3, public_key), (4, 64))
    certificate = sign_statement(ledger_key, "Certificate", network_id, body)
    body = encode_fields(
        (1, certificate), (2, encode_address(host)), (3, port), (4, ACTIVE_STATE), (5, 1), (7, 1)
    )
    return sign_statement(key, "NodeRecord", network_id, body)


@pytest.mark.known_bug
def test_backup_succeeds_with_thousands_of_nodes(stack, directory):
    network = start_network(stack, directory)
    cache_file = network.ledger_directory / "peers.cache"
    wait_until(lambda: network.run_command("status") and cache_file.exists(), 60, "a census ends")
    earlier_backup = network.create_backup()

    network.stop_ledgers()
    seed = (network.ledger_directory / "ledger.key").read_text().split()[2]
    ledger_key = SigningKey(bytes.fromhex(seed))
    network_id = bytes.fromhex(json.loads(network.network_file.read_text())["network_id"])
    unused_host = network.get_node_endpoint(len(network.nodes)).split(":")[0]
    with cache_file.open("ab") as file:
        for port in range(FIRST_PORT, FIRST_PORT + ABSENT_NODE_COUNT):
            file.write(
                encode_field(2, create_node_record(ledger_key, network_id, unused_host, port))
            )
    edited_inode = cache_file.stat().st_ino
    network.start_ledgers()

    def is_cache_rewritten():
        network.try_command("status")
        return cache_file.stat().st_ino != edited_inode

    wait_until(is_cache_rewritten, 170, "the ledger writes peers.cache")
    outcome = network.try_command("backup", directory / "later")
    update = network.try_command("backup", "--update", earlier_backup)
    assert_no_bug(
        outcome.exit_status != 0 or update.exit_status != 0,
        f"peers.cache has {cache_file.stat().st_size} bytes; backup ends with "
        f"{describe_outcome(outcome)}, and backup --update with "
        f"{describe_outcome(update)}; the new "
        f"backup exists: {(directory / 'later').exists()}; {outcome.stderr}",
    )
