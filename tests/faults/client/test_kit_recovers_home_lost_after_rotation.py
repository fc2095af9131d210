"""`key rotate` disables no kit before a new one is outside the home."""

import shutil

import pytest

from harness.fault_network import BALANCE, start_network
from harness.faulty_disk import mount_tmpfs
from harness.footage import write_random_file
from harness.programs import build_command, run_json_command


@pytest.fixture
def network(stack, directory):
    return start_network(stack, directory, 5)


def test_kit_recovers_home_lost_after_rotation(network, directory):
    client = network.create_client("client", BALANCE)
    (drive := directory / "drive").mkdir()
    kit = shutil.copy(client.home / "recovery-kit.txt", drive)
    for _ in range(3):
        client.run_command("key", "rotate", "--kit-copy", drive)
    link = client.run_command("put", write_random_file(directory / "clip"))["link"]
    shutil.rmtree(client.home)
    recovered, outcome = network.recover_client("recovered", kit)
    outcome.require_success()
    assert [entry["link"] for entry in recovered.run_command("ls")["entries"]] == [link]


def test_old_kit_works_unless_new_one_is_copied(network, directory):
    client = network.create_client("client", BALANCE)
    kit = network.copy_recovery_kit(client)
    command = build_command("larkspur", "--home", client.home, "key", "rotate")
    assert run_json_command(command).get_error_code() == "invalid_argument"
    (directory / "alias").symlink_to(client.home)
    for path, expected_code in [
        (directory / "alias", "invalid_argument"),
        ("-", "invalid_argument"),
        (directory / "absent/kit", "not_found"),
        (write_random_file(directory / "clip", 100), "already_exists"),
        (network.create_client("other", BALANCE).home, "already_exists"),
        (mount_tmpfs(directory / "drive", "ro"), "io_error"),
    ]:
        outcome = client.try_command("key", "rotate", "--kit-copy", path)
        assert outcome.get_error_code() == expected_code
    shutil.rmtree(client.home)
    network.recover_client("recovered", kit)[1].require_success()


def test_rotation_replaces_dangling_link_to_kit(network, directory):
    client = network.create_client("client", BALANCE)
    (kit := client.home / "recovery-kit.txt").unlink()
    kit.symlink_to(directory / "unmounted/kit")
    client.run_command("put", write_random_file(directory / "clip"))
    assert kit.is_symlink()
    client.run_command("key", "rotate")
    assert network.recover_client("recovered", kit)[1].output["upload_count"] == 1
