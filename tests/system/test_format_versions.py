"""The files of every release stay readable, and those of a newer one are refused unchanged."""

import base64
import hashlib
import json
import re
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from harness.archived_network import FIXTURE_DIRECTORY, extract_network, update_json_file
from harness.archived_reports import check_report
from harness.devnet import Client, fetch_node_page, list_stored_addresses
from harness.footage import MIB, describe_tree, write_clips
from harness.formats import (
    PREPAID_CONTENT,
    abandon_address,
    corrupt_all_copies,
    derive_home_key,
    execute_sql,
    write_state_file,
)
from harness.programs import build_command, run_json_command

ARCHIVE_NAMES = sorted(path.name for path in FIXTURE_DIRECTORY.glob("*.tar.xz"))
NEWER_VERSION = 10
# The version of a link or a recovery key is one digit.
NEWER_DIGIT = 9


@pytest.fixture
def archive_name():
    """The archive of the tests that name none."""
    return "0.1.0-prepaid.tar.xz"


@pytest.fixture
def network(archive_name, tmp_path):
    with extract_network(archive_name, tmp_path) as archived_network:
        yield archived_network


@pytest.fixture
def expected(network):
    return network.read_expected()


@pytest.fixture
def client(network):
    return Client(network.directory / "client")


def test_archives_exist():
    """Without an archive, pytest would skip the other tests."""
    assert ARCHIVE_NAMES


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_archived_network_opens_whole(network, client, expected, tmp_path):
    # A node that has lost its index reads the segments alone.
    (network.get_data_directory(0) / "chunks/index.sqlite").unlink()
    network.start_processes()
    defaults = {"position_limit": 64, "is_suspended": False}
    invitations = [defaults | row for row in expected["invitations"]["invitations"]]
    assert network.run_command("invitations")["invitations"] == invitations
    check_nodes(network, expected)
    check_accounts(network, expected)
    check_client(client, expected, tmp_path)


def check_nodes(network, expected):
    assert network.node_ids == expected["node_ids"]
    for index in range(len(network.nodes)):
        assert list_stored_addresses(network.get_status_url(index)) == expected["addresses"]
        assert network.fetch_node_status(index)["repair_fetched_chunk_count"] == 0
        # Stored data that a node cannot read, and replaces, shows only in its log.
        log = (network.directory / f"node{index}.log").read_text()
        assert not re.search("ignoring|starting without|rebuilding|discarding", log)
        assert ("indexing" in log) == (index == 0)
    history = fetch_node_page(network.get_status_url(0), "/history")
    assert history["samples"][0] == expected["history_sample"]


def check_accounts(network, expected):
    (export,) = network.ledger_directory.glob("payouts/*.csv")
    csv = export.read_bytes()
    payout = network.run_command("payout", "--reference", expected["payout"]["reference"])
    assert (payout["items"], export.read_bytes()) == (expected["payout"]["items"], csv)
    assert Client(network.directory / "frozen").run_command("wallet", "balance")["is_frozen"]
    nodes = network.run_command("nodes")["nodes"]
    assert {node["node_id"] for node in nodes if not node["is_revoked"]} == set(network.node_ids)
    assert network.run_command("check")["is_balanced"]


def check_peer_cache(client, link):
    def is_cache_ignored():
        outcome = client.try_command("ls", link, "--log-level", "debug")
        outcome.require_success()
        return "ignoring the peer cache" in outcome.stderr

    assert not is_cache_ignored()
    cache = client.home / "peers.cache"
    cache.write_bytes(set_message_version(cache.read_bytes()))
    assert is_cache_ignored()
    assert not is_cache_ignored()


def assert_uploads(client, expected_uploads):
    """Ignores the order, and the members that release 0.1.0 did not print."""

    def normalize_entries(entries):
        later_members = {"id": 0, "project_id": 0, "verdict": 0}
        return sorted(json.dumps(entry | later_members, sort_keys=True) for entry in entries)

    entries = client.run_command("ls")["entries"]
    assert normalize_entries(entries) == normalize_entries(expected_uploads)


def check_client(client, expected, directory):
    link = expected["link"]
    check_peer_cache(client, link)
    assert_uploads(client, expected["uploads"])
    assert client.run_command("wallet", "balance").items() >= expected["wallet"].items()
    assert client.run_command("wallet", "history")["entries"] == expected["history"]
    assert client.run_command("receipts", link)["chunks"] == expected["receipts"]
    copy = directory / expected["name"]
    client.run_command("get", link, copy)
    assert json.loads(json.dumps(describe_tree(copy), default=str)) == expected["tree"]

    recovered = Client(directory / "recovered")
    kit = client.home / "recovery-kit.txt"
    recovered.run_command("init", "--network", client.home / "network.json", "--recovery-key", kit)
    saved_uploads = [upload for upload in expected["uploads"] if upload["state"] == "saved"]
    assert_uploads(recovered, saved_uploads)
    # The data chunks keep their addresses. A link of version 1 gains parity, manifest and mirror.
    put = ("put", copy, "--verify", "--exclude", "dangling")
    upgraded = client.run_command(*put)
    if link.startswith("lark1"):
        assert (upgraded["link"][:5], upgraded["paid_chunk_count"]) == ("lark2", 3)
    else:
        assert (upgraded["link"], upgraded["paid_chunk_count"]) == (link, 0)
    repeated = recovered.run_command(*put)
    assert (repeated["link"], repeated["paid_amount"]) == (upgraded["link"], 0)


@pytest.mark.parametrize("archive_name", ["0.1.0-prepaid.tar.xz", "0.1.0-postgresql.tar.xz"])
def test_archived_prepaid_chunk_is_saved_without_payment(network, client, tmp_path):
    network.start_processes()
    source = tmp_path / "prepaid.bin"
    source.write_bytes(PREPAID_CONTENT)

    def list_uploads():
        return [
            entry for entry in client.run_command("ls")["entries"] if entry["name"] == source.name
        ]

    (upload,) = list_uploads()
    assert (upload["saved_bytes"], upload["prepaid_amount"]) == (0, 200)
    balance = client.get_balance()
    result = client.run_command("put", source, "--verify")
    # Only the parity, the manifest and its mirror are new.
    assert (result["chunk_count"], result["paid_chunk_count"]) == (4, 3)
    assert client.get_balance() == balance - result["paid_amount"]
    assert [upload["state"] for upload in list_uploads()] == ["saved"]


@pytest.mark.parametrize("archive_name", ["0.2.0.tar.xz", "0.3.0.tar.xz", "0.4.0.tar.xz"])
def test_archived_catalog_accounts_and_network_file_keep_their_meaning(
    network, client, expected, tmp_path
):
    network.start_processes("--monthly-traffic-limit", "100T")
    for query, output in expected["catalog"].items():
        check_report(client.run_command(*query.split()), output)
    client.run_command("get", "Project/Day/B", tmp_path / "B")
    assert json.loads(json.dumps(describe_tree(tmp_path / "B"))) == expected["project_tree"]
    published = network.run_command("publish", "--param", "price_ceiling=2000")
    # The upgraded ledger announces the archive's payout, which adds a million.
    assert published["sequence"] in (1, 1_000_001)
    assert not published["is_new"]

    account = Client(network.directory / "frozen").get_account()
    network.run_command("transfer", client.get_account(), account, 1, "--reference", "GIFT")
    network.run_command("deposit", client.get_account(), 10**6, "--reference", "CLIENT")
    assert client.get_balance() == expected["wallet"]["balance"]
    (tmp_path / "prepaid.bin").write_bytes(PREPAID_CONTENT)
    result = client.run_command("put", tmp_path / "prepaid.bin")
    assert result["paid_chunk_count"] < result["chunk_count"]


@pytest.mark.parametrize("archive_name", ["0.2.0.tar.xz", "0.3.0.tar.xz", "0.4.0.tar.xz"])
def test_archived_parity_and_mirror_rebuild_lost_chunks(network, client, expected, tmp_path):
    link = expected["shared_link"]
    manifest_address = base64.urlsafe_b64decode(link.removeprefix("lark2"))[:32]
    query = "SELECT address FROM saved_chunks WHERE size < ? ORDER BY size DESC"
    pack_address = execute_sql(client.home / "state.sqlite", query, MIB)[0][0]
    corrupt_all_copies(network.directory, [manifest_address, pack_address])
    network.start_processes()
    outcome = client.try_command("get", link, tmp_path / "MISC", "--retry-for", 0)
    outcome.require_success()
    assert all(address.hex() in outcome.stderr for address in (manifest_address, pack_address))
    tree = {
        str(Path("MISC", path)): list(entry)
        for path, entry in describe_tree(tmp_path / "MISC").items()
    }
    assert tree == {path: entry for path, entry in expected["tree"].items() if "MISC" in path}


def test_repair_adds_parity_to_archived_upload(network, client, expected, tmp_path):
    network.start_processes()
    other_user = network.create_client("other_user", 10**6)
    assert (
        other_user.try_command("repair", expected["link"]).get_error_code() == "permission_denied"
    )
    result = client.run_command("repair", expected["link"])
    assert (result["link"][:5], result["paid_chunk_count"]) == ("lark2", 3)
    links = [entry["link"] for entry in client.run_command("ls")["entries"]]
    assert result["link"] in links and expected["link"] not in links
    client.run_command("get", result["link"], tmp_path / "copy")
    assert json.loads(json.dumps(describe_tree(tmp_path / "copy"), default=str)) == expected["tree"]
    uploads = client.run_command("repair", "--all")["uploads"]
    assert [upload["link"][:5] for upload in uploads] == ["lark2"] * 2
    assert client.run_command("repair", "--all")["paid_amount"] == 0


def test_repair_of_project_pays_for_no_added_card_again(network, client, expected, tmp_path):
    network.start_processes()
    cards = [write_clips(tmp_path / name, "1.mov", "2.mov", size=700_000) for name in "AB"]
    project = client.run_command("put", *cards, "--into", expected["link"])["link"]
    result = client.run_command("repair", project)
    assert result["paid_chunk_count"] == 3
    for name, link in (("before", project), ("after", result["link"])):
        client.run_command("get", link, tmp_path / name)
    assert describe_tree(tmp_path / "after") == describe_tree(tmp_path / "before")
    assert client.run_command("repair", result["link"])["link"] == result["link"]


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_archived_backup_is_restored(network, client, expected):
    network.delete_database()
    network.run_command("restore", network.directory / "backup")
    network.start_processes()
    network.run_command("reconcile", "--last-payout", expected["payout"]["reference"])
    assert client.run_command("wallet", "balance").items() >= expected["wallet"].items()
    check_accounts(network, expected)


def set_json_version(path):
    update_json_file(path, lambda document: document.update(format_version=NEWER_VERSION))


def set_key_version(path):
    label, _, *fields = path.read_text().split()
    path.write_text(" ".join([label, str(NEWER_VERSION), *fields]))


def set_secret_version(path):
    path.write_text(path.read_text().replace("SECRET-1", f"SECRET-{NEWER_DIGIT}"))


def set_user_version(path):
    execute_sql(path, f"PRAGMA user_version = {NEWER_VERSION}")


def set_ledger_version(path):
    execute_sql(path, "UPDATE books SET format_version = ?", NEWER_VERSION)


def set_record_version(path):
    """Changes the first record of a segment, and removes the index so that it is scanned."""
    segment = bytearray(path.read_bytes())
    segment[20:22] = NEWER_VERSION.to_bytes(2)
    fields = segment[20 : 60 + int.from_bytes(segment[22:24])]
    segment[4:20] = hashlib.sha256(bytes.fromhex(path.stem) + bytes(8) + fields).digest()[:16]
    path.write_bytes(segment)
    path.with_name("index.sqlite").unlink()


def set_state_file_version(path):
    write_state_file(path, path.read_bytes()[34:], NEWER_VERSION)


def set_message_version(message):
    """The version is field 1, and the last occurrence of a Protocol Buffers field counts."""
    return message + bytes([0x08, NEWER_VERSION])


def set_state_value_version(path):
    write_state_file(path, set_message_version(path.read_bytes()[34:]))


def set_catalog_version(path):
    plaintext = set_message_version(b"")
    tag = derive_home_key(path.parent, b"catalog", b"tag", plaintext)
    key = derive_home_key(path.parent, b"catalog", b"cipher", tag)
    command = ["openssl", "enc", "-aes-256-ctr", "-K", key.hex(), "-iv", bytes(16).hex()]
    ciphertext = subprocess.check_output(command, input=plaintext)
    # Only a home that has been upgraded can receive a newer record.
    assert Client(path.parent).try_command("ls", "--retry-for", 0).output["entries"]
    record = tag + ciphertext
    execute_sql(
        path,
        "INSERT INTO catalog_records VALUES (?, ?, 1)",
        hashlib.sha256(record).digest(),
        record,
    )


def run_archived_program(network, directory_name):
    """Runs the program that owns `directory_name`, which must refuse to work."""
    directory = network.directory / directory_name
    if directory_name == "client":
        return Client(directory).try_command("ls", "--retry-for", 0)
    if directory_name == "ledger":
        return network.try_command("serve", "--listen", network.endpoints[0])
    if directory_name == "backup":
        return network.try_command("restore", directory)
    options = ("--network", network.network_file, "--capacity", "1G", "--listen", "127.0.0.1:0")
    return run_json_command(build_command("larkspur-node", "--data-dir", directory, *options))


def assert_version_error(outcome, version=NEWER_VERSION):
    assert (outcome.exit_status, outcome.get_error_code()) == (1, "unsupported_version")
    message = outcome.output["error"]["message"].replace("_version is", " version")
    assert f"version {version}, but this program" in message


# The segments of these archives have the record versions 1 and 2.
@pytest.mark.parametrize("archive_name", ["0.1.0.tar.xz", "0.1.0-prepaid.tar.xz"])
@pytest.mark.parametrize(
    ("directory_name", "pattern", "set_version"),
    [
        ("client", "network.json", set_json_version),
        ("client", "secret.key", set_secret_version),
        ("client", "state.sqlite", set_user_version),
        ("client", "state.sqlite", set_catalog_version),
        ("ledger", "ledger.key", set_key_version),
        ("ledger", "ledger.sqlite", set_ledger_version),
        ("backup", "ledger.sqlite", set_ledger_version),
        ("node0", "state/routing", set_state_file_version),
        ("node0", "state/routing", set_state_value_version),
        ("node0", "state/replication", set_state_file_version),
        ("node0", "state/replication", set_state_value_version),
        ("node0", "state/history", set_state_file_version),
        ("node0", "identity.json", set_json_version),
        ("node0", "chunks/index.sqlite", set_user_version),
        ("node0", "chunks/*.segment", set_record_version),
    ],
)
def test_newer_file_is_refused_and_unchanged(network, directory_name, pattern, set_version):
    path = next((network.directory / directory_name).glob(pattern))
    set_version(path)
    content = path.read_bytes()
    version = NEWER_DIGIT if set_version is set_secret_version else NEWER_VERSION
    assert_version_error(run_archived_program(network, directory_name), version)
    assert path.read_bytes() == content


def test_init_refuses_newer_network_file_in_home_or_kit(network, client):
    path, kit = client.home / "network.json", client.home / "recovery-kit.txt"
    set_json_version(path)
    content = path.read_bytes()
    assert_version_error(client.try_command("init", "--network", network.network_file))
    assert path.read_bytes() == content
    kit.write_text(kit.read_text().partition("{")[0] + path.read_text())
    recovered = Client(network.directory / "recovered")
    assert_version_error(recovered.try_command("init", "--recovery-key", kit))


def test_newer_variant_is_refused(network, client):
    network.start_processes()
    abandon_address(client.home, bytes(32), NEWER_VERSION)
    assert_version_error(client.try_command("put", "-", stdin=b"x"))


def test_newer_devnet_is_refused(tmp_path):
    (tmp_path / "devnet.json").write_text(json.dumps({"format_version": NEWER_VERSION}))
    outcome = run_json_command(build_command("larkspur", "devnet", "status", "--dir", tmp_path))
    assert_version_error(outcome)


def test_newer_link_is_refused(client, expected):
    link = expected["link"].replace("lark1", f"lark{NEWER_DIGIT}", 1)
    assert_version_error(client.try_command("ls", link, "--retry-for", 0), NEWER_DIGIT)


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
