"""Adds the formats that release 0.4.0 has introduced to the network of a format fixture."""

import hashlib
import struct
from pathlib import Path

from harness.bank_statements import format_camt, format_camt_entry
from harness.devnet import Client
from harness.footage import describe_tree, write_clips, write_random_file
from harness.formats import execute_sql
from harness.ledger import LedgerNetwork
from harness.programs import Json, run_program
from harness.s3_endpoint import run_s3_endpoint
from harness.selected_chunks import find_anchor_name
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

BALANCE = 1_000_000
TEAM = ("--team", "Crew")
# The commands whose output must stay the same, by the name of their home.
HOME_QUERIES = {
    "owner": (
        "team list Crew",
        "wallet history",
        "--team Crew ls",
        "--team Crew ls --replaced",
        "--team Crew wallet history",
        "--team Crew wallet statement",
    ),
    "writer": ("team list", "--team Crew ls", "--team Crew wallet statement"),
    "editor": ("ls", "wallet statement", "queue list", "watch list"),
}
LEDGER_QUERIES = ("admin list",)
OBJECT = {"Bucket": "bucket", "Key": "day/object"}
MULTIPART_OBJECT = {"Bucket": "bucket", "Key": "day/parts"}
# A home moves the receipts before its latest million chunks into blocks of 256.
ARCHIVED_ROW_DISTANCE = 1_000_256


def write_bank_export(path: Path, payment_code: str, row_count: int) -> Path:
    rows = [
        f"2027-01-0{day},T-{day},{day}.00,for {payment_code},Completed\n"
        for day in range(1, row_count + 1)
    ]
    path.write_text("Date,Transaction ID,Amount (EUR),Text,Status\n" + "".join(rows))
    return path


def fill_team(network: LedgerNetwork, directory: Path) -> Json:
    """Adds a writer's and an owner's card, a removed member, an edit and a transfer."""
    owner = network.create_client("owner", BALANCE)
    writer, removed = network.create_client("writer"), network.create_client("removed")
    team = owner.run_command("team", "create", "Crew")["account"]
    owner.run_command("wallet", "transfer", team, BALANCE // 2, "--reference", "week-1")
    owner.run_command("team", "add", "Crew", writer.get_account(), "--role=writer", "--budget=9000")
    owner.run_command("team", "add", "Crew", removed.get_account(), "--role=reader")
    writer.run_command("team", "join", team)
    writer.run_command(*TEAM, "put", write_clips(directory / "C", "clip.mov"), "--into", "Shoot")
    owner.run_command("team", "remove", "Crew", removed.get_account())
    owner.run_command(*TEAM, "put", write_clips(directory / "D", "clip.mov"), "--into", "Shoot")
    owner.run_command(*TEAM, "mv", "Shoot/C", "Shoot/moved")
    owner.run_command(*TEAM, "rm", "Shoot/D")
    return {"team": team, "team_trees": {name: describe_tree(directory / name) for name in "CD"}}


def fill_administration(network: LedgerNetwork, directory: Path) -> None:
    """Adds keys with roles, and a deposit that a treasurer imports through a profile."""
    for name, role in (("maria", "treasurer"), ("monitor", "monitor"), ("former", "treasurer")):
        network.run_command("admin", "add", name, "--role", role)
    network.run_command("admin", "remove", "former")
    code = network.create_client("payer").run_command("wallet", "balance")["payment_code"]
    export = write_bank_export(directory / "export.csv", code, row_count=2)
    treasurer = ("larkspur-ledger", "--dir", network.ledger_directory / "admins/maria")
    run_program(
        *(*treasurer, "deposit", "--csv", export, "--save-profile", "bank"),
        *("--amount-column", "Amount (EUR)", "--reference-column", "Transaction ID"),
        *("--date-column", "Date", "--settled", "Status=Completed"),
    )
    run_program(*treasurer, "deposit", "--csv", export)


def hold_bounced_refund(network: LedgerNetwork, directory: Path) -> str:
    """Imports a refund with its bounce, and returns a statement that has only the bounce."""
    code = network.create_client("refunded").run_command("wallet", "balance")["payment_code"]
    text = f"<RmtInf><Ustrd>{code}</Ustrd></RmtInf>"
    bounce = format_camt_entry(2, "50.00", "CRDT", text)
    path = directory / "refund.xml"
    path.write_text(format_camt(format_camt_entry(1, "50.00", "DBIT", text, day=2), bounce))
    assert network.try_command("deposit", "--statement", path).output["refused_count"] == 2
    return format_camt(bounce)


def archive_receipts(editor: Client, directory: Path) -> Json:
    """Saves enough chunks for several payment requests, and lets the home archive them."""
    source = directory / "frames"
    for index in range(40):
        write_random_file(source / str(index) / find_anchor_name(64), 64)
    link = editor.run_command("put", source, "--bwlimit", "64K")["link"]
    editor.run_command("put", "-", "--name", "recent", stdin=b"recent")
    database = editor.home / "state.sqlite"
    statement = (
        "UPDATE saved_chunks SET rowid = rowid + ? WHERE rowid = (SELECT max(rowid) FROM {})"
    )
    execute_sql(database, statement.format("saved_chunks"), ARCHIVED_ROW_DISTANCE)
    editor.run_command("put", "-", "--name", "latest", stdin=b"latest")
    assert execute_sql(database, "SELECT count(*) FROM receipt_blocks") == [(1,)]
    return {"link": link, "chunks": editor.run_command("receipts", link)["chunks"]}


def fill_queue(editor: Client, directory: Path) -> Json:
    """Adds a saved job with a copy, which is then pinned, a paused job and a watch."""
    card = write_clips(directory / "E", "clip.mov")
    for name in ("drive", "ingest"):
        (directory / name).mkdir()
    options = ("--into", "Cut", "--verify", "--trust-cache", "--copy-to", directory / "drive")
    job_id = add_job(editor, card, *options)
    with run_client_daemon(editor):
        wait_for_state(editor, job_id, "saved")
    editor.run_command("queue", "pause", add_job(editor, write_clips(directory / "F", "clip.mov")))
    editor.run_command("watch", "add", directory / "ingest", "--into", "Cut", "--exclude", "*.tmp")
    editor.run_command("pin", "Cut/E", "--cache-size", "64M")
    return describe_tree(card)


def fill_bucket(editor: Client) -> Json:
    """Adds an object with metadata, and leaves a multipart upload with two parts in the spool."""
    with run_s3_endpoint(editor) as endpoint:
        s3 = endpoint.create_sdk_client()
        s3.create_bucket(Bucket=OBJECT["Bucket"])
        s3.put_object(**OBJECT, Body=b"object", ContentType="video/x", Metadata={"reel": "1"})
        upload = s3.create_multipart_upload(**MULTIPART_OBJECT, Metadata={"reel": "2"})
        upload_id = upload["UploadId"]
        for number in (1, 2):
            body = f"part {number};".encode()
            s3.upload_part(**MULTIPART_OBJECT, UploadId=upload_id, PartNumber=number, Body=body)
    return {"multipart_upload_id": upload_id}


def fill_newer_formats(network: LedgerNetwork, directory: Path) -> Json:
    """Returns what a later version must report. The sources are written to `directory`."""
    expected = fill_team(network, directory)
    fill_administration(network, directory)
    expected["bounce_statement"] = hold_bounced_refund(network, directory)
    editor = network.create_client("editor", BALANCE)
    expected["archived_receipts"] = archive_receipts(editor, directory)
    expected["pinned_tree"] = fill_queue(editor, directory)
    expected |= fill_bucket(editor)
    return expected | {
        "reports": collect_reports(network),
        "audit_log": network.run_command("audit-log")["entries"],
    }


def collect_reports(network: LedgerNetwork) -> Json:
    return {query: network.run_command(*query.split()) for query in LEDGER_QUERIES} | {
        f"{name}: {query}": Client(network.directory / name).run_command(*query.split())
        for name, queries in HOME_QUERIES.items()
        for query in queries
    }


def write_segment_tables(chunk_directory: Path) -> None:
    """Follows docs/reference/storage.md. A node writes none for a segment of under 8 MiB."""
    query = """SELECT offset, proof_size, payload_size, payment_unix_time_s, address FROM chunks
        WHERE segment_id = ? ORDER BY offset"""
    for segment in chunk_directory.glob("*.segment"):
        segment_id = bytes.fromhex(segment.stem)
        index = chunk_directory / "index.sqlite"
        rows = execute_sql(index, query, int.from_bytes(segment_id, signed=True))
        body = struct.pack(">HQ", 1, segment.stat().st_size)
        body += b"".join(struct.pack(">QHIq32s", *row) for row in rows)
        checksum = hashlib.sha256(segment_id + body).digest()
        segment.with_suffix(".table").write_bytes(checksum + len(body).to_bytes(4) + body)
