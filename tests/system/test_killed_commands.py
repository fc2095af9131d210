"""A kill at any step of `init`, `key rotate` or `put` leaves a recovery kit that works."""

import itertools
import shutil
import subprocess

import pytest

from harness.devnet import Client
from harness.footage import write_random_file
from harness.ledger import create_ledger_network

BALANCE = 10**9
SYNC_CALLS = "fsync,fdatasync"
# The main thread, which makes most of these calls, sends the requests to the ledger.
SEND_CALLS = "sendto,sendmsg"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with create_ledger_network(tmp_path_factory.mktemp("network")) as ledger_network:
        ledger_network.start_ledgers()
        ledger_network.add_nodes(5)
        yield ledger_network


@pytest.fixture
def client(network, request, tmp_path):
    funded = network.create_client(request.node.name, BALANCE)
    funded.run_command("put", write_random_file(tmp_path / "clip", 1000))
    return funded


def run_until_call(client, calls, number, *arguments):
    """Kills the command when one of its threads makes one of `calls` for the `number`th time.

    Returns whether it was killed.
    """
    tracer = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}"]
    tracer += ["-e", f"inject={calls}:signal=KILL:when={number}"]
    result = subprocess.run(
        [*tracer, *client.build_command(*arguments)], capture_output=True, timeout=120
    )
    assert result.returncode in (0, -9), result.stderr
    return result.returncode != 0


def list_saved_uploads(client):
    return [entry for entry in client.run_command("ls")["entries"] if entry["state"] == "saved"]


def recover_home(client, home):
    recovered = Client(home)
    recovered.run_command("init", "--recovery-key", client.home / "recovery-kit.txt")
    return recovered


def test_killed_init_is_completed(network, tmp_path):
    for step in itertools.count(1):
        client = Client(tmp_path / f"home{step}")
        command = ("init", "--network", network.network_file, "--bind-address", f"127.9.{step}.1")
        if not run_until_call(client, SYNC_CALLS, step, *command):
            break
        kit = client.home / "recovery-kit.txt"
        earlier_kit = kit.read_text() if kit.exists() else None
        client.run_command(*command)
        assert client.run_command("key", "export")["recovery_key"] in kit.read_text()
        assert earlier_kit in (None, kit.read_text())
    assert step > 3


def test_kit_works_after_killed_rotation(client, tmp_path):
    expected = list_saved_uploads(client)
    for step in itertools.count(1):
        if not run_until_call(client, SYNC_CALLS, step, "key", "rotate"):
            break
        assert list_saved_uploads(recover_home(client, tmp_path / f"home{step}")) == expected
        client.run_command("key", "rotate")
    assert step > 5


def test_kit_works_after_killed_init_with_newer_kit(client, tmp_path):
    expected = list_saved_uploads(client)
    old_home = shutil.copytree(client.home, tmp_path / "old")
    client.run_command("key", "rotate")
    command = ("init", "--recovery-key", client.home / "recovery-kit.txt")
    for step in itertools.count(1):
        other = Client(shutil.copytree(old_home, tmp_path / f"other{step}"))
        if not run_until_call(other, SYNC_CALLS, step, *command):
            break
        if other.try_command("ls").exit_status != 0:
            other.run_command(*command)
        assert list_saved_uploads(recover_home(other, tmp_path / f"home{step}")) == expected
    assert step > 3


def test_kit_leads_to_links_of_killed_uploads(network, client, tmp_path):
    network.run_command("backup", tmp_path / "backup")
    commands = []
    for options in ((), ("--into", "Film")):
        for step in itertools.count(1):
            source = write_random_file(tmp_path / f"clip{len(commands)}", 1000)
            commands.append(("put", source, *options))
            if not run_until_call(client, SEND_CALLS, step, *commands[-1]):
                break
            # This drops the lease of a killed addition, for which the next one would wait.
            if options:
                network.stop_ledgers()
                network.start_ledgers()
        assert step > 5
    expected = list_saved_uploads(client)
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    network.run_command("restore", tmp_path / "backup")
    network.start_ledgers()
    network.run_command("reconcile", "--no-payouts")
    assert list_saved_uploads(recover_home(client, tmp_path / "recovered")) == expected


@pytest.mark.parametrize("is_attacker_first", [False, True])
def test_treasurer_returns_stolen_account(network, client, tmp_path, is_attacker_first):
    expected, account = list_saved_uploads(client), client.get_account()
    attacker = Client(shutil.copytree(client.home, tmp_path / "attacker"))
    if is_attacker_first:
        attacker.run_command("key", "rotate")
    network.run_command("freeze", account)
    message = client.try_command("key", "rotate").output["error"]["message"]
    network.run_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())
    client.run_command("key", "rotate")
    assert attacker.try_command("key", "rotate").get_error_code() == "permission_denied"
    assert list_saved_uploads(recover_home(client, tmp_path / "recovered")) == expected


def fail_rotation(network, client):
    network.stop_ledgers()
    assert client.try_command("key", "rotate", "--retry-for", 0).exit_status == 75
    network.start_ledgers()


def test_rotation_after_resumed_one_disables_copies(network, client, tmp_path):
    fail_rotation(network, client)
    copy = Client(shutil.copytree(client.home, tmp_path / "copy"))
    assert client.run_command("key", "rotate")["is_resumed"]
    assert not client.run_command("key", "rotate")["is_resumed"]
    assert copy.try_command("key", "rotate").get_error_code() == "permission_denied"


@pytest.mark.parametrize("kit_state", ["pending", "replaced", "current"])
def test_rotation_uses_all_secrets_of_kit(network, client, tmp_path, kit_state):
    other = Client(shutil.copytree(client.home, tmp_path / "other"))
    fail_rotation(network, client)
    shutil.copy(client.home / "recovery-kit.txt", other.home)
    client.run_command("key", "rotate")
    client.run_command("put", write_random_file(tmp_path / "later", 1000))
    expected = list_saved_uploads(client)
    if kit_state == "current":
        shutil.copy(client.home / "recovery-kit.txt", other.home)
    elif kit_state == "replaced":
        client.run_command("key", "rotate")
        message = other.try_command("key", "rotate").output["error"]["message"]
        network.run_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())
    other.run_command("key", "rotate")
    assert client.try_command("ls").get_error_code() == "permission_denied"
    assert list_saved_uploads(recover_home(other, tmp_path / "recovered")) == expected


def test_upload_replaces_kit_that_lacks_the_secret(client, tmp_path):
    kit = client.home / "recovery-kit.txt"
    old_kit = kit.read_text()
    client.run_command("key", "rotate")
    kit.write_text(old_kit)
    assert "AWAY FROM THIS COMPUTER" in client.try_command("put", tmp_path / "clip").stderr
    kit.write_text("Dear {name},\n" + kit.read_text() + "\n-- \n:-}\n")
    assert list_saved_uploads(recover_home(client, tmp_path / "recovered"))
