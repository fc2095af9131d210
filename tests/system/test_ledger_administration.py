"""The administrator's commands, on both databases."""

import os
import shutil
import sqlite3
import subprocess
from contextlib import ExitStack, closing

import pytest

from harness.formats import execute_sql
from harness.ledger import create_ledger_network
from harness.postgresql import run_postgresql
from harness.programs import build_command, run_json_command, wait_until

BALANCE = 10**9
NODE_COUNT = 7
SERVICE_USER_ID = 65534


@pytest.fixture(params=["sqlite", "postgresql"])
def create_database(request, tmp_path):
    """A function that returns the URL of a new, empty database."""
    with ExitStack() as stack:
        if request.param == "sqlite":
            yield lambda: f"sqlite:{tmp_path}/{os.urandom(4).hex()}.sqlite"
        else:
            yield lambda: stack.enter_context(run_postgresql())


@pytest.fixture
def network(tmp_path):
    with create_ledger_network(tmp_path, epoch_s=1) as ledger_network:
        yield ledger_network


def put_new_file(client):
    content = os.urandom(5 << 20)
    return content, client.run_command("put", "-", stdin=content)


def wait_for_earnings(network):
    def has_earnings():
        return any(row["unpaid_earnings"] for row in network.run_command("accounts")["accounts"])

    wait_until(has_earnings, 60, "a node earns")


@pytest.mark.parametrize("has_log", [True, False])
def test_restore_recovers_payments_nodes_and_payouts(network, create_database, tmp_path, has_log):
    network.start_ledgers("--database", create_database())
    client = network.create_client("client", BALANCE)
    network.run_command("backup", tmp_path / "backup")
    assert network.run_command("check", "--offline")["is_balanced"]
    # The payout changes this file once the ledger has reached the nodes.
    network_text = network.network_file.read_text()

    network.add_nodes(NODE_COUNT)
    late_client = network.create_client("late", BALANCE)
    content, upload = put_new_file(client)
    _, late_upload = put_new_file(late_client)
    wait_for_earnings(network)
    payout = network.run_command("payout", "--reference", "january")
    export = shutil.copy(payout["file"], tmp_path)

    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    network.run_command("restore", tmp_path / "backup", "--database", create_database())
    assert network.network_file.read_text() == network_text
    for index, replica in enumerate([] if has_log else network.log_replicas.daemons):
        replica.kill()
        shutil.rmtree(network.directory / f"replica{index}")
        replica.start()
    network.start_ledgers()
    _, new_upload = put_new_file(client)
    assert network.run_command("status")["is_restore_pending"] != has_log

    deposit = ("deposit", late_client.get_account(), BALANCE, "--reference", "late")
    if not has_log:
        frozen = network.try_command("payout", "--reference", "january")
        assert frozen.get_error_code() == "permission_denied"
        network.run_command(*deposit, "--repeated")
        reconcile = ("reconcile", "--last-payout", "january")
        assert network.try_command(*reconcile).get_error_code() == "permission_denied"
        result = network.run_command(*reconcile, "--skip-scan", export)
        assert result["imported_payout_amount"] == payout["total_amount"]
    assert network.run_command("payout", "--reference", "january") == payout

    assert late_client.get_balance() == BALANCE - late_upload["paid_amount"]
    network.run_command(*deposit)
    assert late_client.get_balance() == BALANCE - late_upload["paid_amount"]
    assert client.run_command("put", "-", stdin=content)["paid_amount"] == 0
    assert client.get_balance() == BALANCE - upload["paid_amount"] - new_upload["paid_amount"]
    totals = network.run_command("check")
    uploads = (upload, late_upload, new_upload)
    assert totals["payment_count"] == sum(item["paid_chunk_count"] for item in uploads)
    assert totals["payouts"] == payout["total_amount"]


def test_never_serves_or_overwrites_wrong_database(network, create_database, tmp_path):
    network.start_ledgers("--database", create_database())
    network.run_command("backup", tmp_path / "backup")
    for command in (("backup", tmp_path / "backup"), ("restore", tmp_path / "backup")):
        assert network.try_command(*command).get_error_code() == "already_exists"
    network.stop_ledgers()
    serve = ("serve", "--listen", network.endpoints[0], "--database", create_database())
    assert network.try_command(*serve).get_error_code() == "not_initialized"
    init = ("init", "--endpoint", network.endpoints[0], "--bootstrap", network.endpoints[0])
    assert network.try_command(*init).get_error_code() == "already_exists"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a directory's owner")
def test_root_creates_no_file_in_directory_of_service_user(network, tmp_path):
    os.chown(network.ledger_directory, SERVICE_USER_ID, -1)
    paths = set(network.ledger_directory.iterdir())
    init = ("init", "--endpoint", network.endpoints[0], "--bootstrap", network.endpoints[0])
    for command in (init, ("serve",), ("restore", tmp_path), ("payout", "--reference", "a")):
        error = network.try_command(*command).output["error"]
        assert f"sudo -u '#{SERVICE_USER_ID}'" in error["message"]
    assert set(network.ledger_directory.iterdir()) == paths


def test_failed_export_says_that_payout_is_recorded(network):
    network.start_ledgers()
    network.add_nodes(3)
    put_new_file(network.create_client("client", BALANCE))
    wait_for_earnings(network)
    (network.ledger_directory / "payouts/000001_a.csv").mkdir(parents=True)
    error = network.try_command("payout", "--reference", "a").output["error"]
    assert "payout 'a' is recorded" in error["message"]


def test_status(network):
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    _, upload = put_new_file(network.create_client("client", BALANCE))
    # The forecast needs a payment in the last 8 epochs, and the first audit can end later.
    assert network.run_command("status")["days_until_full"] is not None
    wait_until(lambda: network.run_command("status")["sampled_chunk_count"], 60, "an audit ends")
    status = network.run_command("status")
    assert status["reachable_node_count"] == NODE_COUNT
    assert status["payment_count"] == upload["paid_chunk_count"]
    assert 5 * (5 << 20) <= status["stored_bytes"] < status["capacity_bytes"]
    assert status["missing_share"] == 0

    command = build_command("larkspur-ledger", "status", "--metrics")
    metrics = subprocess.check_output(command, cwd=network.ledger_directory, text=True)
    assert f"larkspur_ledger_reachable_node_count {NODE_COUNT}" in metrics.splitlines()


def test_at_risk_names_payer_of_footage_that_outage_endangers(network):
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    client = network.create_client("client", BALANCE)
    network.run_command("label", client.get_account(), "Harbour Films")
    chunk_count = put_new_file(client)[1]["paid_chunk_count"]

    def wait_for_copies(copy_count):
        def is_reported():
            histogram = network.run_command("status")["copy_histogram"]
            return histogram and histogram[copy_count] == chunk_count

        wait_until(is_reported, 120, f"status reports {copy_count} copies")

    wait_for_copies(NODE_COUNT)
    assert network.run_command("at-risk")["payers"] == []
    incomplete = network.try_command("at-risk", "--max-duration", "0s")
    assert (incomplete.exit_status, incomplete.output["is_complete"]) == (75, False)
    for node in network.nodes[:-2]:
        node.kill()
    report = network.run_command("at-risk")
    assert [chunk["copy_count"] for chunk in report["chunks"]] == [2] * chunk_count
    assert [payer["label"] for payer in report["payers"]] == ["Harbour Films"]
    wait_for_copies(2)
    nodes = {node["node_id"]: node for node in network.run_command("nodes")["nodes"]}
    assert [nodes[node_id]["state"] for node_id in network.node_ids] == ["offline"] * 5 + [
        "active"
    ] * 2
    version = network.run_command("--version")["version"]
    assert {node["version"] for node in nodes.values()} == {version}


def test_interrupted_backup_and_restore_leave_nothing_usable(network, tmp_path):
    network.start_ledgers()
    network.stop_ledgers()
    database_path = network.ledger_directory / "ledger.sqlite"
    execute_sql(database_path, "CREATE TABLE padding (content BLOB PRIMARY KEY) WITHOUT ROWID")
    execute_sql(
        database_path,
        "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 1000000)"
        "INSERT INTO padding SELECT CAST(printf('%032d', n) AS BLOB) FROM numbers",
    )
    size = database_path.stat().st_size

    def interrupt_halfway(pattern, *arguments):
        """Returns the size of the database's log at that point."""
        command = build_command("larkspur-ledger", "--dir", network.ledger_directory, *arguments)
        with subprocess.Popen(command) as process:
            while not any(path.stat().st_size > size / 5 for path in tmp_path.glob(pattern)):
                assert process.poll() is None
            log_size = sum(path.stat().st_size for path in tmp_path.glob(pattern + "-*"))
            process.terminate()
        assert process.returncode != 0
        return log_size

    backup = tmp_path / "backup"
    assert interrupt_halfway("backup*/ledger.sqlite.partial", "backup", backup) < size / 2
    assert not list(tmp_path.glob("backup*"))
    network.run_command("backup", backup)
    database_path.unlink()
    interrupt_halfway("ledger/ledger.sqlite.partial", "restore", backup)
    assert "interrupted" in network.try_command("check", "--offline").output["error"]["message"]
    network.run_command("restore", backup)


def test_updated_backup_has_later_changes_and_network_file(network, tmp_path):
    network.start_ledgers()
    network.create_client("first", 100)
    backup = tmp_path / "backup"
    network.run_command("backup", "--update", backup)
    network.create_client("second", 20)
    network.run_command("publish", "--param", "price_floor=200")
    assert network.run_command("backup", "--update", backup)["added_entry_count"] > 0
    assert (backup / "network.json").read_text() == network.network_file.read_text()
    report = network.run_command("check", "--database", f"sqlite:{backup}/ledger.sqlite")
    assert (report["deposits"], report["is_balanced"]) == (120, True)

    assert network.try_command("backup", "--update", network.ledger_directory).exit_status == 2
    key = (backup / "admin.key").read_bytes()
    (network.ledger_directory / "admin.key").write_bytes(bytes(64))
    assert network.try_command("backup", "--update", backup).get_error_code() == "corrupt_data"
    assert (backup / "admin.key").read_bytes() == key

    (tmp_path / "other").mkdir()
    assert network.try_command("backup", "--update", tmp_path / "other").exit_status != 0
    assert not list((tmp_path / "other").iterdir())


def test_check_finds_damaged_page_of_any_table_or_index(network):
    network.start_ledgers()
    network.stop_ledgers()
    path = network.ledger_directory / "ledger.sqlite"
    pages = execute_sql(path, "SELECT name, rootpage FROM sqlite_schema WHERE rootpage > 0")
    intact = path.read_bytes()
    for name, page_number in [*pages, ("the schema", 1)]:
        end = page_number * 4096
        path.write_bytes(intact[: end - 4096] + bytes(4096) + intact[end:])
        assert network.try_command("check", "--offline").get_error_code() == "corrupt_data", name


def test_check_resumes_from_its_progress_file(network, tmp_path):
    network.start_ledgers()
    for name in ("first", "second"):
        network.create_client(name, 100)
    network.stop_ledgers()
    # The gap in the ids puts the two entries on different pages.
    database_path = network.ledger_directory / "ledger.sqlite"
    execute_sql(database_path, "UPDATE journal SET id = 5000000 WHERE id = 2")
    execute_sql(
        database_path, "UPDATE books SET last_journal_id = 5e6, unused_journal_id_count = 5e6 - 2"
    )
    progress = tmp_path / "progress"
    command = ("check", "--offline", "--max-duration", "0s", "--progress-file", progress)
    outcome = network.try_command(*command)
    assert (outcome.exit_status, outcome.output["is_balanced"]) == (75, None)
    assert network.run_command(*command)["is_balanced"]
    assert not progress.exists()

    progress.write_text("notes")
    assert network.try_command(*command).exit_status == 2
    assert progress.read_text() == "notes"


def test_resumed_at_risk_reports_outage_during_the_scan(network, tmp_path):
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    chunk_count = put_new_file(network.create_client("client", BALANCE))[1]["paid_chunk_count"]
    command = ("at-risk", "--max-duration", "0.005s")
    outcomes = []

    def is_complete():
        outcomes.append(network.try_command(*command, "--progress-file", tmp_path / "progress"))
        if outcomes[-1].output["checked_chunk_count"] > 0:
            for node in network.nodes[:-2]:
                node.kill()
        return outcomes[-1].exit_status != 75

    wait_until(is_complete, 120, "the scan ends")
    report = outcomes[-1].require_success()
    assert len(outcomes) > 1
    assert report["checked_chunk_count"] == len(report["chunks"]) == chunk_count
    assert [payer["at_risk_count"] for payer in report["payers"]] == [chunk_count]


def test_invitations_in_bulk(network):
    network.start_ledgers()
    tokens = network.run_command("invite", "--count", 2500, "--note", "drive")["tokens"]
    revoked_id = network.run_command("revoke-invitation", tokens[-1])["id"]
    invitations = network.run_command("invitations")["invitations"]
    assert len(set(tokens)) == len(invitations) == 2500
    assert [item["id"] for item in invitations if item["is_revoked"]] == [revoked_id]


def test_refuses_typing_errors_and_foreign_administrator(network, tmp_path):
    network.start_ledgers()
    account = network.create_client("client").get_account()
    mistyped = ("1" if account[0] == "0" else "0") + account[1:]
    for arguments in ((mistyped, 5), (account, "5.00"), (account, 0)):
        assert network.try_command("deposit", *arguments, "--reference", "a").exit_status == 2

    with create_ledger_network(tmp_path / "foreign") as foreign:
        shutil.copy(foreign.ledger_directory / "admin.key", network.ledger_directory)
    refused = network.try_command("deposit", account, 5, "--reference", "a")
    assert refused.get_error_code() == "permission_denied"


def test_reads_continue_and_put_fails_without_ledger(network, tmp_path):
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    client = network.create_client("client", BALANCE)
    content, upload = put_new_file(client)
    network.stop_ledgers()

    client.run_command("get", upload["link"], tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == content
    outcome = client.try_command("put", "-", "--retry-for", 0, stdin=b"new")
    assert (outcome.exit_status, outcome.get_error_code()) == (75, "ledger_unavailable")


def test_put_that_starts_in_a_ledger_outage_waits(network, tmp_path):
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    client = network.create_client("client", BALANCE)
    network.stop_ledgers()
    (tmp_path / "clip").write_bytes(b"new")
    with client.start_command("put", tmp_path / "clip") as put:
        with pytest.raises(subprocess.TimeoutExpired):
            put.wait(17)  # One call to the ledger lasts 15 s.
        network.start_ledgers()
        assert put.wait(60) == 0


def test_directory_that_has_served_gets_no_empty_database(network):
    network.start_ledgers()
    network.run_command("publish", "--param", "price_floor=200")
    network.stop_ledgers()
    for name in ("database.url", "ledger.sqlite"):
        (network.ledger_directory / name).unlink()
    outcome = network.try_command("serve", "--listen", network.endpoints[0])
    assert outcome.get_error_code() == "not_initialized"


def test_restore_moves_file_but_replaces_no_database(network, tmp_path):
    network.start_ledgers()
    network.create_client("early", BALANCE)
    network.run_command("backup", tmp_path / "backup")
    client = network.create_client("late", BALANCE)
    network.stop_ledgers()
    command = ("restore", tmp_path / "backup", "--move")
    assert network.try_command(*command).get_error_code() == "already_exists"

    (tmp_path / "backup/ledger.sqlite").chmod(0o666)
    inode = (tmp_path / "backup/ledger.sqlite").stat().st_ino
    shutil.rmtree(network.ledger_directory)
    network.run_command(*command)
    assert (network.ledger_directory / "ledger.sqlite").stat().st_ino == inode
    assert (network.ledger_directory / "ledger.sqlite").stat().st_mode & 0o777 == 0o600
    assert network.try_command(*command).exit_status != 0
    network.start_ledgers()
    update = network.try_command("backup", "--update", tmp_path / "backup")
    assert "backup/ledger.sqlite' does not exist" in update.output["error"]["message"]
    assert not (tmp_path / "backup/ledger.sqlite").exists()
    assert client.get_balance() == BALANCE
    assert network.run_command("check")["is_balanced"]


@pytest.mark.parametrize("create_link", [os.link, os.symlink])
def test_restore_moves_no_file_with_another_name(network, tmp_path, create_link):
    network.start_ledgers()
    client = network.create_client("early", BALANCE)
    network.run_command("backup", tmp_path / "backup")
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    path, other_path = tmp_path / "backup/ledger.sqlite", tmp_path / "other.sqlite"
    path.rename(other_path)
    create_link(other_path, path)
    content = path.read_bytes()

    outcome = network.try_command("restore", tmp_path / "backup", "--move")
    assert outcome.get_error_code() == "invalid_argument"
    assert path.read_bytes() == content
    network.run_command("restore", tmp_path / "backup")
    network.start_ledgers()
    assert client.get_balance() == BALANCE


def test_restore_does_not_mark_database_of_running_ledger(network, tmp_path):
    network.start_ledgers()
    network.create_client("early", BALANCE)
    path = network.ledger_directory / "ledger.sqlite"
    query = "SELECT copy_id, restore_state FROM log_state, books"
    with closing(sqlite3.connect(path)) as database:
        expected_rows = database.execute(query).fetchall()
        arguments = ("--dir", tmp_path / "new", "restore", network.ledger_directory, "--move")
        outcome = run_json_command(build_command("larkspur-ledger", *arguments))
        assert outcome.get_error_code() == "invalid_argument"
        assert database.execute(query).fetchall() == expected_rows


def test_restore_replaces_damaged_keys(network, tmp_path):
    network.start_ledgers()
    network.run_command("backup", tmp_path / "backup")
    network.stop_ledgers()
    (network.ledger_directory / "ledger.sqlite").unlink()
    for name in ("ledger.key", "admin.key", "admin.pub"):
        (network.ledger_directory / name).write_bytes(bytes(64))
    network.run_command("restore", tmp_path / "backup")
    network.start_ledgers()
    assert network.run_command("check")["is_balanced"]
