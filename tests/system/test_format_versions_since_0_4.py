"""The formats that 0.4.0 has introduced keep their meaning; see harness/format_samples.py."""

import hashlib
import json
import re

import pytest

from harness.archived_network import extract_network
from harness.archived_reports import check_report
from harness.devnet import Client, list_stored_addresses
from harness.footage import describe_tree, write_clips
from harness.format_samples import (
    MULTIPART_OBJECT,
    OBJECT,
    TEAM,
    collect_reports,
    write_bank_export,
)
from harness.formats import execute_sql
from harness.gateway import serve_link
from harness.programs import build_command, run_json_command, wait_until
from harness.s3_endpoint import run_s3_endpoint
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

ARCHIVE_NAMES = [
    "0.4.0.tar.xz",
    "0.4.0-postgresql.tar.xz",
    "0.4.0+ledger-5.tar.xz",
    "0.4.0+ledger-6-postgresql.tar.xz",
]
NEWER_VERSION = 10


@pytest.fixture
def archive_name():
    return ARCHIVE_NAMES[0]


@pytest.fixture
def network(archive_name, tmp_path):
    with extract_network(archive_name, tmp_path) as archived_network:
        yield archived_network


@pytest.fixture
def expected(network):
    return network.read_expected()


@pytest.fixture
def editor(network):
    return Client(network.directory / "editor")


def describe_as_json(tree):
    return json.loads(json.dumps(describe_tree(tree)))


def try_with_key(network, name, *arguments):
    directory = network.ledger_directory / "admins" / name
    return run_json_command(build_command("larkspur-ledger", "--dir", directory, *arguments))


def check_team(network, expected):
    owner, writer = Client(network.directory / "owner"), Client(network.directory / "writer")
    refusal = Client(network.directory / "removed").try_command("team", "join", expected["team"])
    assert refusal.get_error_code() == "permission_denied"
    transfer = ("wallet", "transfer", expected["team"], 500_000, "--reference", "week-1")
    assert not owner.run_command(*transfer)["is_new"]
    owner.run_command(*TEAM, "undo", "Shoot")
    card = write_clips(network.directory / "G", "clip.mov")
    writer.run_command(*TEAM, "put", card, "--into", "Shoot")
    kit = writer.home / "recovery-kit.txt"
    recovered = Client(network.directory / "recovered")
    recovered.run_command("init", "--network", network.network_file, "--recovery-key", kit)
    recovered.run_command(*TEAM, "get", "Shoot", network.directory / "Shoot")
    trees = {path.name: describe_as_json(path) for path in (network.directory / "Shoot").iterdir()}
    archived_trees = expected["team_trees"]
    assert trees == {"moved": archived_trees["C"], "D": archived_trees["D"], "G": trees["G"]}


def check_roles_and_profile(network):
    payer = Client(network.directory / "payer")
    wallet = payer.run_command("wallet", "balance")
    export = write_bank_export(network.directory / "export.csv", wallet["payment_code"], 3)
    for name in ("monitor", "former"):
        assert try_with_key(network, name, "accounts").get_error_code() == "permission_denied"
    try_with_key(network, "monitor", "check").require_success()
    try_with_key(network, "maria", "deposit", "--csv", export).require_success()
    # Only the third row is new.
    assert (wallet["balance"], payer.get_balance()) == (300, 600)


def check_held_row(network, statement):
    path = network.directory / "bounce.xml"
    path.write_text(statement)
    assert network.try_command("deposit", "--statement", path).output["refused_count"] == 1
    assert Client(network.directory / "refunded").get_balance() == 0


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
@pytest.mark.parametrize("source", ["database", "backup_and_log"])
def test_teams_roles_and_statements_keep_their_meaning(network, expected, source):
    if source == "backup_and_log":
        network.delete_database()
        network.run_command("restore", network.directory / "backup")
    network.start_processes()
    check_report(collect_reports(network), expected["reports"])
    entries = network.run_command("audit-log")["entries"]
    assert entries[: len(expected["audit_log"])] == expected["audit_log"]
    check_team(network, expected)
    check_roles_and_profile(network)
    if "bounce_statement" in expected:
        check_held_row(network, expected["bounce_statement"])
    network.wait_for_replicas()
    assert network.run_command("check")["is_balanced"]


def test_archive_has_journal_entry_of_several_requests(network):
    query = "SELECT count(*) FROM payments WHERE delay_s > 0"
    assert execute_sql(network.ledger_directory / "ledger.sqlite", query) != [(0,)]


def test_pinned_clip_plays_without_network(network, editor, expected):
    with serve_link(editor, network.directory, "Cut", "--local-names") as site:
        content = site.send_request("/E/clip.mov")[2]
    assert hashlib.sha256(content).hexdigest() == expected["pinned_tree"]["clip.mov"][2]
    pins = editor.run_command("pin")["pins"]
    assert [(pin["name"], pin["size"], pin["is_complete"]) for pin in pins] == [
        ("Cut/E", 1000, True)
    ]


def test_queue_spool_and_receipt_block_stay_usable(network, editor, expected):
    network.start_processes()
    receipts = expected["archived_receipts"]
    assert editor.run_command("receipts", receipts["link"])["chunks"] == receipts["chunks"]
    job_id = add_job(editor, write_clips(network.directory / "G", "clip.mov"), "--into", "Cut")
    with run_client_daemon(editor):
        wait_for_state(editor, job_id, "saved")
    jobs = editor.run_command("queue", "list")["jobs"]
    check_report(jobs[:-1], expected["reports"]["editor: queue list"]["jobs"])

    upload = MULTIPART_OBJECT | {"UploadId": expected["multipart_upload_id"]}
    with run_s3_endpoint(editor) as endpoint:
        s3 = endpoint.create_sdk_client()
        parts = [
            {"PartNumber": part["PartNumber"], "ETag": part["ETag"]}
            for part in s3.list_parts(**upload)["Parts"]
        ]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        whole, joined = s3.get_object(**OBJECT), s3.get_object(**MULTIPART_OBJECT)
        assert (whole["Body"].read(), joined["Body"].read()) == (b"object", b"part 1;part 2;")
    assert (whole["Metadata"], joined["Metadata"]) == ({"reel": "1"}, {"reel": "2"})
    assert whole["ContentType"] == "video/x"
    assert whole["ETag"] == f'"{hashlib.md5(b"object").hexdigest()}"'


def test_segment_tables_rebuild_index_without_scan(network, expected):
    chunk_directory = network.get_data_directory(1) / "chunks"
    query = "SELECT * FROM chunks ORDER BY address"
    rows = execute_sql(chunk_directory / "index.sqlite", query)
    (chunk_directory / "index.sqlite").unlink()
    network.start_processes()
    assert list_stored_addresses(network.get_status_url(1)) == expected["addresses"]
    network.nodes[1].stop()
    assert execute_sql(chunk_directory / "index.sqlite", query) == rows
    assert not re.search("indexing|checksum", (network.directory / "node1.log").read_text())


def set_user_version(path):
    execute_sql(path, f"PRAGMA user_version = {NEWER_VERSION}")


def set_profile_version(path):
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": NEWER_VERSION}))


def set_spool_version(path):
    """The version is field 1, and the last occurrence of a Protocol Buffers field counts."""
    message = path.read_bytes()[32:] + bytes([0x08, NEWER_VERSION])
    path.write_bytes(hashlib.sha256(message).digest() + message)


def test_newer_files_are_refused_and_unchanged(network, editor, monkeypatch):
    def check_refusal(pattern, set_version, try_command):
        path = next(network.directory.glob(pattern))
        set_version(path)
        content = path.read_bytes()
        assert try_command().get_error_code() == "unsupported_version", pattern
        assert path.read_bytes() == content

    monkeypatch.setenv("LARKSPUR_S3_ACCESS_KEY", "key")
    monkeypatch.setenv("LARKSPUR_S3_SECRET_KEY", "secret")
    export = write_bank_export(network.directory / "export.csv", "", 1)
    network.start_processes()
    check_refusal(
        "editor/queue.sqlite", set_user_version, lambda: editor.try_command("queue", "list")
    )
    check_refusal(
        "editor/s3-spool/*/*/upload",
        set_spool_version,
        lambda: editor.try_command("serve", "s3", "--listen", "127.0.0.1:0"),
    )
    check_refusal(
        "ledger/admins/maria/bank-profiles.json",
        set_profile_version,
        lambda: try_with_key(network, "maria", "deposit", "--csv", export),
    )
    check_refusal(
        "owner/teams/*.sqlite",
        set_user_version,
        lambda: Client(network.directory / "owner").try_command(*TEAM, "ls"),
    )


def test_newer_log_is_unchanged_and_does_not_count(network):
    network.start_processes()
    network.wait_for_replicas()
    network.nodes[0].stop()
    path = network.get_data_directory(0) / "ledger_log.sqlite"
    set_user_version(path)
    content = path.read_bytes()
    network.nodes[0].start()

    def names_version():
        replicas = network.run_command("replica", "list")["replicas"]
        return f"version {NEWER_VERSION}, but this program" in json.dumps(replicas)

    wait_until(names_version, 30, "`replica list` names the log's version")
    assert network.list_replica_states().count("current") == 2
    network.nodes[0].stop()
    assert path.read_bytes() == content
