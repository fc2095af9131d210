"""A node keeps its identity, and never takes a new one by accident."""

import json
import os
import shutil
import signal
from contextlib import contextmanager

import pytest

from harness.ledger import create_ledger_network
from harness.programs import build_command, run_json_command, wait_until


def start_node(node):
    """Returns the id of the started node."""
    node.start()
    return node.wait_for_status(bool, "a status")["node_id"]


def assert_refusal(node, message):
    outcome = node.try_command()
    assert (outcome.exit_status, outcome.get_error_code()) == (1, "invalid_data_directory")
    assert message in outcome.output["error"]["message"]


@contextmanager
def pause_ledger(devnet):
    pid = devnet.run_command("status")["ledger"]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_registered_node_restarts_without_ledger_chunks_or_state(devnet, node):
    node_id = start_node(node)
    assert node.stop() == 0
    for path in node.data_directory.iterdir():
        assert path.stat().st_mode & 0o077 == 0
        if path.is_dir():
            shutil.rmtree(path)
    del node.settings["invite"], node.settings["payout_account"]
    with pause_ledger(devnet):
        assert start_node(node) == node_id


def test_interrupted_registration_keeps_its_key(devnet, node):
    identity_path = node.data_directory / "identity.json"
    with pause_ledger(devnet):
        node.start()
        wait_until(identity_path.exists, 30, "the key is saved")
        node.kill()
    unregistered_identity = identity_path.read_bytes()
    node_id = start_node(node)
    node.kill()
    # As if the node had crashed after the ledger used up the invitation.
    identity_path.write_bytes(unregistered_identity)
    assert start_node(node) == node_id


def test_wrong_invitation_is_a_named_error(node):
    token = node.settings["invite"]
    node.settings["invite"] = "wrong"
    assert node.try_command().get_error_code() == "invalid_invitation"
    node.settings["invite"] = f" {token}\r\n"
    assert start_node(node)


@pytest.mark.parametrize("message", ["does not exist", "has no identity"])
def test_missing_or_empty_directory_needs_an_invitation(node, message):
    del node.settings["invite"]
    if message == "has no identity":
        node.data_directory.mkdir()
    assert_refusal(node, message)
    assert not list(node.data_directory.glob("*"))


def test_unmounted_disk_is_refused_despite_invitation_with_uses_left(devnet, node, tmp_path):
    node.settings["invite"] = devnet.run_ledger_command("invite", "--uses", 5)["tokens"][0]
    node_id = start_node(node)
    node.stop()
    node.data_directory.rename(tmp_path / "unmounted")

    outcome = node.try_command()
    assert (outcome.exit_status, outcome.get_error_code()) == (1, "invalid_data_directory")
    assert node_id in outcome.output["error"]["message"]

    node.settings["invite"] = devnet.run_ledger_command("invite")["tokens"][0]
    assert start_node(node) != node_id


def test_init_refuses_a_path_that_is_not_utf8(node, tmp_path):
    node.settings["data_dir"] = tmp_path / os.fsdecode(b"donn\xe9es")
    outcome = node.try_command("init", "--config", tmp_path / "node.toml")
    assert "is not UTF-8" in outcome.output["error"]["message"]
    assert not node.data_directory.exists()


def test_small_nodes_share_the_position_limit_of_their_account(tmp_path):
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers()
        network.run_command("publish", "--param", "account_position_limit=32")
        command = build_command(
            *("larkspur-node", "init", "--capacity", "1G", "--positions", 16),
            *("--network", network.network_file, "--listen", "127.0.0.1:0"),
            *("--invite", network.run_command("invite", "--uses", 3)["tokens"][0]),
            *("--payout-account", network.create_client("volunteer").get_account()),
        )
        outcomes = [
            run_json_command([*command, f"--config={path}.toml", f"--data-dir={path}"])
            for path in (tmp_path / name for name in "abc")
        ]
        assert [outcome.exit_status == 0 for outcome in outcomes] == [True, True, False]
        assert "account_position_limit" in outcomes[-1].output["error"]["message"]


def test_chunks_without_identity_are_refused_despite_invitation(node):
    start_node(node)
    node.stop()
    (node.data_directory / "identity.json").unlink()
    assert_refusal(node, "has chunks but no identity.json")
    assert not (node.data_directory / "identity.json").exists()


def test_directory_with_other_files_is_refused_and_unchanged(node):
    node.data_directory.mkdir()
    (node.data_directory / "holiday.jpg").touch()
    assert_refusal(node, "holiday.jpg")
    assert [path.name for path in node.data_directory.iterdir()] == ["holiday.jpg"]


def test_directory_of_another_network_is_refused(devnet, node, tmp_path):
    start_node(node)
    node.stop()
    network_id = json.loads((node.data_directory / "identity.json").read_text())["network_id"]
    node.settings["network"] = tmp_path / "other.json"
    other_network = devnet.network_file.read_text().replace(network_id, "ab" * 32)
    node.settings["network"].write_text(other_network)
    assert_refusal(node, f"belongs to network {network_id}")


def test_directory_of_running_node_is_refused(node):
    start_node(node)
    assert_refusal(node, "in use by another larkspur-node process")


def test_init_writes_configuration_that_refuses_an_unmounted_disk(node, tmp_path):
    config_file = tmp_path / "etc/node.toml"
    data_directory, token = node.data_directory, node.settings["invite"]
    node_id = node.try_command("init", "--config", config_file).require_success()["node_id"]
    assert token not in config_file.read_text()
    config_file.write_bytes(b"\xef\xbb\xbf" + config_file.read_bytes().replace(b"\n", b"\r\n"))
    node.settings = {"config": config_file}
    assert start_node(node) == node_id
    node.stop()

    data_directory.rename(tmp_path / "unmounted")
    node.settings["invite"] = token
    assert_refusal(node, "its disk is mounted")
