"""The recovery kit leads to every link, whatever happens to the home and to the ledger."""

import json
import shutil
import subprocess

import pytest

from harness.devnet import Client
from harness.footage import write_clips, write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.ledger import create_ledger_network

BALANCE = 10**9


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with create_ledger_network(
        tmp_path_factory.mktemp("network"), currency="EUR"
    ) as ledger_network:
        ledger_network.start_ledgers()
        ledger_network.add_nodes(7)
        yield ledger_network


@pytest.fixture
def client(network, request):
    return network.create_client(request.node.name, BALANCE)


def save_clip(client, path):
    return client.run_command("put", write_random_file(path, 1000), "--verify")["link"]


def list_links(client):
    return {entry["name"]: entry["link"] for entry in client.run_command("ls")["entries"]}


def replace_home(client, directory):
    kit = shutil.copy(client.home / "recovery-kit.txt", directory)
    shutil.rmtree(client.home)
    client.run_command("init", "--recovery-key", kit)


def restore_ledger(network, backup):
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    network.run_command("restore", backup)
    network.start_ledgers()


def damage_catalog(network, client):
    statement = "UPDATE catalog_records SET value = zeroblob(80) WHERE account = ? RETURNING 1"
    assert execute_sql(network.ledger_directory / "ledger.sqlite", statement, client.get_account())


def test_amounts_are_typed_and_shown_in_currency(client, tmp_path):
    clip = write_random_file(tmp_path / "clip", 1000)
    assert client.try_command("put", clip, "--max-total", "USD 1").exit_status == 2
    outcome = client.try_command("put", clip, "--max-total", "EUR 0.00001")
    assert outcome.get_error_code() == "spending_limit"
    client.run_command("put", clip, "--max-total", "EUR 1")
    assert b"cost EUR 0.00004" in subprocess.check_output(client.build_command("ls"))


def test_catalog_returns_from_nodes(network, client, tmp_path):
    links = {"before": save_clip(client, tmp_path / "before")}
    network.run_command("backup", tmp_path / "backup")
    links["after"] = save_clip(client, tmp_path / "after")
    clip = write_random_file(tmp_path / "unverified", 1000)
    links["film"] = client.run_command("put", clip, "--name", "film")["link"]
    restore_ledger(network, tmp_path / "backup")
    network.run_command("reconcile", "--no-payouts")
    replace_home(client, tmp_path)
    assert list_links(client) == links


def test_home_returns_its_changes_to_restored_ledger(network, client, tmp_path):
    link = save_clip(client, tmp_path / "clip")
    network.run_command("backup", tmp_path / "backup")
    client.run_command("rename", "clip", "renamed")
    restore_ledger(network, tmp_path / "backup")
    assert list_links(client) == {"renamed": link}
    replace_home(client, tmp_path)
    assert list_links(client) == {"renamed": link}
    network.run_command("reconcile", "--no-payouts")


def test_damaged_records_hide_no_link(network, client, tmp_path):
    links = {name: save_clip(client, tmp_path / name) for name in "ab"}
    damage_catalog(network, client)
    replace_home(client, tmp_path)
    assert list_links(client) == links


def test_verification_restores_damaged_record_at_ledger(network, client, tmp_path):
    clip = write_random_file(tmp_path / "clip", 1000)
    link = client.run_command("put", clip)["link"]
    damage_catalog(network, client)
    assert client.run_command("verify", link, "--source", clip)["safe_to_erase"]
    query = "SELECT 1 FROM catalog_records WHERE value = zeroblob(80) AND account = ?"
    assert not execute_sql(network.ledger_directory / "ledger.sqlite", query, client.get_account())


def test_outdated_copy_of_catalog_gives_no_result(network, client, tmp_path):
    old_link = client.run_command("put", write_clips(tmp_path / "A", "1"), "--into", "Film")["link"]
    other = Client(shutil.copytree(client.home, tmp_path / "other"))
    other.run_command("put", write_clips(tmp_path / "B", "1"), "--into", "Film")
    commands = [("get", "Film", tmp_path / "Film"), ("share", "Film"), ("verify", "--all")]
    network.stop_ledgers()
    try:
        for command in (*commands, ("repair", "--all")):
            outcome = client.try_command(*command, "--retry-for", 0)
            assert outcome.exit_status == 75 and outcome.get_error_code() == "ledger_unavailable"
        client.run_command("get", old_link, tmp_path / "copy")
    finally:
        network.start_ledgers()


def test_lost_record_fails_check_of_all_uploads(network, client, tmp_path):
    save_clip(client, tmp_path / "clip")
    rows = execute_sql(client.home / "state.sqlite", "SELECT address FROM catalog_records")
    damage_catalog(network, client)
    corrupt_all_copies(network.directory, [address for (address,) in rows])
    replace_home(client, tmp_path)
    for command in ("verify", "repair"):
        outcome = client.try_command(command, "--all")
        assert outcome.exit_status == 75 and outcome.get_error_code() == "unavailable"


def test_damaged_home_is_repaired(client, tmp_path):
    links = {"clip": save_clip(client, tmp_path / "clip")}
    state = client.home / "state.sqlite"
    assert execute_sql(state, "UPDATE catalog_records SET value = zeroblob(80) RETURNING 1")
    assert list_links(client) == links
    state.write_bytes(bytes(range(256)) * 64)
    assert "larkspur init" in client.try_command("ls").output["error"]["message"]
    client.run_command("init", "--recovery-key", client.home / "recovery-kit.txt")
    assert list_links(client) == links


def test_rotation_disables_old_secrets_even_after_restore(network, client, tmp_path):
    account = client.get_account()
    network.run_command("backup", tmp_path / "backup")
    links, old_homes = {}, []
    for name in ("first", "second"):
        links[name] = save_clip(client, tmp_path / name)
        old_homes.append(Client(shutil.copytree(client.home, tmp_path / f"{name}-home")))
        assert client.run_command("key", "rotate")["account"] == account
    balance = client.get_balance()

    def check_secrets():
        for old_home in old_homes:
            for command in (("ls",), ("wallet", "balance"), ("put", "-"), ("key", "rotate")):
                outcome = old_home.try_command(*command, stdin=b"x")
                assert outcome.get_error_code() == "permission_denied"
        replace_home(client, tmp_path)
        assert list_links(client) == links
        assert client.run_command("put", tmp_path / "first")["link"] == links["first"]
        assert client.get_balance() == balance

    check_secrets()
    restore_ledger(network, tmp_path / "backup")
    assert old_homes[0].try_command("key", "rotate").exit_status == 1
    network.run_command("reconcile", "--no-payouts")
    check_secrets()

    old_homes[0].run_command("init", "--recovery-key", client.home / "recovery-kit.txt")
    links["third"] = save_clip(old_homes[0], tmp_path / "third")
    assert list_links(client) == links


def test_rotation_whose_answer_was_lost_is_completed(network, client, tmp_path):
    network.stop_ledgers()
    assert client.try_command("key", "rotate", "--retry-for", 0).exit_status == 75
    network.start_ledgers()
    twin = Client(shutil.copytree(client.home, tmp_path / "twin"))
    twin.run_command("key", "rotate")
    client.run_command("key", "rotate")
    assert client.run_command("key", "export") == twin.run_command("key", "export")
    assert client.get_balance() == BALANCE


def test_rotation_that_reached_no_node_is_completed(network, client, tmp_path):
    network.run_command("backup", tmp_path / "backup")
    client.run_command("key", "rotate")
    links = {"clip": save_clip(client, tmp_path / "clip")}
    network_file = client.home / "network.json"
    original = json.loads(network_file.read_text())
    network_file.write_text(json.dumps(original | {"bootstrap": original["ledger"]["endpoints"]}))
    (client.home / "peers.cache").unlink()
    assert client.try_command("key", "rotate", "--retry-for", 0).exit_status == 75
    network_file.write_text(json.dumps(original))
    client.run_command("key", "rotate")
    restore_ledger(network, tmp_path / "backup")
    network.run_command("reconcile", "--no-payouts")
    replace_home(client, tmp_path)
    assert list_links(client) == links


def test_replaced_kit_does_not_overwrite_current_one(client, tmp_path):
    kit = client.home / "recovery-kit.txt"
    client.run_command("key", "rotate")
    replaced_kit = shutil.copy(kit, tmp_path)
    client.run_command("key", "rotate")
    expected = kit.read_text()
    outcome = client.try_command("init", "--recovery-key", replaced_kit)
    assert (kit.read_text(), outcome.get_error_code()) == (expected, "already_exists")
    assert client.get_balance() == BALANCE


def test_account_without_deposit_gets_no_free_chunk_by_rotation(network):
    outcome = network.create_client("unfunded").try_command("key", "rotate")
    assert outcome.get_error_code() == "insufficient_funds"
