"""The files of every release stay readable, and those of a newer one are refused unchanged."""

import base64
import contextlib
import hashlib
import hmac
import json
import shutil
import socket
import sqlite3
import ssl
import subprocess
import tarfile

import pytest

from harness.devnet import Client, list_stored_addresses
from harness.footage import describe_tree
from harness.ledger import create_ledger_network
from harness.programs import REPOSITORY, build_command, run_json_command

ARCHIVES = sorted((REPOSITORY / "tests/fixtures").glob("*.tar.xz"))
NEWER_VERSION = 9


def update_json_file(path, update):
    document = json.loads(path.read_text())
    update(document)
    path.write_text(json.dumps(document))


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def network(request, tmp_path):
    """An archived network, not yet started, on new loopback addresses."""
    with create_ledger_network(tmp_path) as network:
        addresses = json.loads(network.network_file.read_text())

        def replace_addresses(document):
            document["bootstrap"] = addresses["bootstrap"]
            document["ledger"]["endpoints"] = addresses["ledger"]["endpoints"]

        shutil.rmtree(network.ledger_directory)
        with tarfile.open(request.param) as archive:
            archive.extractall(tmp_path)
        for path in tmp_path.glob("*/network.json"):
            update_json_file(path, replace_addresses)
        yield network


@pytest.fixture
def expected(network):
    return json.loads((network.directory / "expected.json").read_text())


@pytest.fixture
def client(network):
    return Client(network.directory / "client")


def test_archives_exist():
    """Without an archive, pytest would skip the other tests."""
    assert ARCHIVES


def test_archived_network_opens_whole(network, client, expected, tmp_path):
    link = expected["link"]
    # Nodes that have lost their index read the segments alone.
    (network.get_data_directory(0) / "chunks/index.sqlite").unlink()
    network.start_ledgers()
    network.add_nodes(len(expected["node_ids"]))
    assert network.node_ids == expected["node_ids"]
    addresses = sorted(chunk["address"] for chunk in expected["receipts"])
    for index in range(len(network.nodes)):
        assert list_stored_addresses(network.get_status_url(index)) == addresses
        assert network.fetch_node_status(index)["repair_fetched_chunk_count"] == 0
        log = (tmp_path / f"node{index}.log").read_text()
        assert "ignoring" not in log and "starting without" not in log

    assert client.run_command("wallet", "balance") == expected["wallet"]
    assert client.run_command("wallet", "history")["entries"] == expected["history"]
    assert client.run_command("receipts", link)["chunks"] == expected["receipts"]
    copy = tmp_path / expected["name"]
    client.run_command("get", link, copy)
    assert json.loads(json.dumps(describe_tree(copy), default=str)) == expected["tree"]

    # Equal addresses keep a retry free after an upgrade.
    repeated = client.run_command("put", copy, "--verify")
    assert (repeated["link"], repeated["paid_amount"]) == (link, 0)
    recovered = Client(tmp_path / "recovered")
    kit = client.home / "recovery-kit.txt"
    recovered.run_command("init", "--network", network.network_file, "--recovery-key", kit)
    assert [entry["link"] for entry in recovered.run_command("ls")["entries"]] == [link]
    assert network.run_command("check")["is_balanced"]


def set_json_version(path):
    update_json_file(path, lambda document: document.update(format_version=NEWER_VERSION))


def set_key_version(path):
    label, _, *fields = path.read_text().split()
    path.write_text(" ".join([label, str(NEWER_VERSION), *fields]))


def set_secret_version(path):
    path.write_text(path.read_text().replace("SECRET-1", f"SECRET-{NEWER_VERSION}"))


def execute_sql(path, statement, *parameters):
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute(statement, parameters)


def set_user_version(path):
    execute_sql(path, f"PRAGMA user_version = {NEWER_VERSION}")


def set_books_version(path):
    execute_sql(path, "UPDATE books SET format_version = ?", NEWER_VERSION)


def set_record_version(path):
    """Changes the first record of a segment, and removes the index so that it is scanned."""
    segment = bytearray(path.read_bytes())
    segment[20:22] = NEWER_VERSION.to_bytes(2)
    fields = segment[20 : 60 + int.from_bytes(segment[22:24])]
    segment[4:20] = hashlib.sha256(bytes.fromhex(path.stem) + bytes(8) + fields).digest()[:16]
    path.write_bytes(segment)
    path.with_name("index.sqlite").unlink()


def derive_key(key, *labels):
    for label in labels:
        key = hmac.digest(key, label, "sha256")
    return key


def set_catalog_version(path):
    word = path.with_name("secret.key").read_text().strip().removeprefix("LARKSPUR-SECRET-1")
    secret = base64.urlsafe_b64decode(word)[:32]
    plaintext = bytes([0x08, NEWER_VERSION])  # A CatalogEntry with only its format_version.
    tag = derive_key(secret, b"catalog", b"tag", plaintext)
    key = derive_key(secret, b"catalog", b"cipher", tag)
    command = ["openssl", "enc", "-aes-256-ctr", "-K", key.hex(), "-iv", bytes(16).hex()]
    ciphertext = subprocess.check_output(command, input=plaintext)
    execute_sql(path, "UPDATE account_entries SET value = ?", tag + ciphertext)


def run_archived_program(network, directory_name):
    """Runs the program that owns `directory_name`, which must refuse to work."""
    directory = network.directory / directory_name
    if directory_name == "client":
        return Client(directory).try_command("ls", "--retry-for", 0)
    if directory_name == "ledger":
        return network.try_command("serve", "--listen", network.endpoints[0])
    options = ("--network", network.network_file, "--capacity", "1G", "--listen", "127.0.0.1:0")
    return run_json_command(build_command("larkspur-node", "--data-dir", directory, *options))


def assert_version_error(outcome):
    assert (outcome.exit_status, outcome.get_error_code()) == (1, "unsupported_version")
    message = outcome.output["error"]["message"].replace("_version is", " version")
    assert f"version {NEWER_VERSION}, but this program" in message


@pytest.mark.parametrize(
    ("directory_name", "pattern", "set_version"),
    [
        ("client", "network.json", set_json_version),
        ("client", "secret.key", set_secret_version),
        ("client", "state.sqlite", set_user_version),
        ("client", "state.sqlite", set_catalog_version),
        ("ledger", "ledger.key", set_key_version),
        ("ledger", "ledger.sqlite", set_books_version),
        ("node0", "identity.json", set_json_version),
        ("node0", "chunks/index.sqlite", set_user_version),
        ("node0", "chunks/*.segment", set_record_version),
    ],
)
def test_newer_file_is_refused_and_unchanged(network, directory_name, pattern, set_version):
    path = next((network.directory / directory_name).glob(pattern))
    set_version(path)
    content = path.read_bytes()
    assert_version_error(run_archived_program(network, directory_name))
    assert path.read_bytes() == content


def test_newer_state_files_are_ignored(network, expected):
    for path in network.directory.glob("node*/state/*"):
        content = NEWER_VERSION.to_bytes(2) + path.read_bytes()[34:]
        path.write_bytes(hashlib.sha256(content).digest() + content)
    network.start_ledgers()
    network.add_nodes(len(expected["node_ids"]))
    assert network.node_ids == expected["node_ids"]
    assert f"version {NEWER_VERSION}, but" in (network.directory / "node0.log").read_text()


def test_newer_devnet_is_refused(tmp_path):
    (tmp_path / "devnet.json").write_text(json.dumps({"format_version": NEWER_VERSION}))
    outcome = run_json_command(build_command("larkspur", "devnet", "status", "--dir", tmp_path))
    assert outcome.get_error_code() == "unsupported_version"


def test_newer_link_is_refused(client, expected):
    link = expected["link"].replace("lark1", f"lark{NEWER_VERSION}", 1)
    assert_version_error(client.try_command("ls", link))


def test_newer_protocol_is_refused(network):
    network.start_ledgers()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.set_alpn_protocols([f"larkspur/{NEWER_VERSION}"])
    network_id = json.loads(network.network_file.read_text())["network_id"]
    host, port = network.endpoints[0].split(":")
    with (
        socket.create_connection((host, int(port))) as connection,
        pytest.raises(ssl.SSLError, match="no application protocol"),
    ):
        context.wrap_socket(connection, server_hostname=f"{network_id[:32]}.{network_id[32:]}")
