"""Homes and kits of 0.2.0 (in PREVIOUS_BIN) keep their secrets, and stay with their owner."""

import os
import shutil
from pathlib import Path

import pytest

from harness.administration import EARLIER_RANKING
from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.footage import write_random_file

pytestmark = pytest.mark.slow


class PreviousClient(Client):
    def build_command(self, *arguments):
        program = Path(os.environ["PREVIOUS_BIN"]) / "larkspur"
        return [str(word) for word in (program, "--home", self.home, *arguments)]


@pytest.fixture
def network(stack, directory):
    return start_network(stack, directory, 5, **EARLIER_RANKING)


@pytest.fixture
def previous(network, directory):
    kit = network.copy_recovery_kit(network.create_client("first", BALANCE))
    client = PreviousClient(directory / "previous")
    client.run_command("init", "--recovery-key", kit)
    for index in range(2):
        client.run_command("key", "rotate")
        client.run_command("put", write_random_file(directory / f"clip{index}"))
    return client


def test_unfinished_rotation_is_resumed(network, previous, directory):
    kit = shutil.copy(previous.home / "recovery-kit.txt", directory)
    assert network.recover_client("recovered", kit)[1].output["upload_count"] == 2
    network.stop_nodes([2, 3, 4])
    assert previous.try_command("key", "rotate", "--retry-for", 0).exit_status == 75
    network.start_nodes([2, 3, 4])
    client = Client(previous.home)
    assert client.run_command("key", "rotate")["is_resumed"]
    assert len(client.run_command("ls")["entries"]) == 2
    other = PreviousClient(directory / "other")
    assert other.run_command("init", "--recovery-key", client.kit_copy_path)["upload_count"] == 2


@pytest.mark.parametrize("is_owner", [True, False])
def test_only_owner_inherits_state(network, previous, is_owner):
    user = previous if is_owner else network.create_client("other", BALANCE)
    kit = network.copy_recovery_kit(user)
    for name in ("secret.key", "recovery-kit.txt"):
        (previous.home / name).unlink()
    client = Client(previous.home)
    client.run_command("init", "--recovery-key", kit)
    assert len(client.run_command("ls")["entries"]) == (2 if is_owner else 0)
    assert any(client.home.glob("corrupt-*")) != is_owner
