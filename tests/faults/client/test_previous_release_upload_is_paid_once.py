"""An upload that the release in PREVIOUS_BIN began is resumed without a second payment."""

import os
import subprocess
from pathlib import Path

import pytest

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.footage import write_clips
from harness.programs import wait_until

pytestmark = pytest.mark.slow


def test_frames_with_system_metadata_are_paid_once(stack, directory):
    network = start_network(stack, directory, 5)
    observer = network.create_client("observer", BALANCE)
    client = Client(directory / "home")
    command = [Path(os.environ["PREVIOUS_BIN"]) / "larkspur", "--home", client.home]
    kit = network.copy_recovery_kit(observer)
    subprocess.run([*command, "init", "--recovery-key", kit], check=True)
    names = [f"frame{index:02}.jpg" for index in range(30)]
    card = write_clips(directory / "A001", *names, size=700_000)
    write_clips(card, *(f"._{name}" for name in names), size=4096)
    cost = observer.run_command("put", card, "--dry-run")["estimated_amount"]
    with subprocess.Popen([*command, "put", card, "--bwlimit", "1M"]) as process:
        wait_until(lambda: BALANCE - observer.get_balance() > cost / 2, 60, "half is paid")
        process.kill()
    result = client.run_command("put", card, "--verify")
    (entry,) = client.run_command("ls")["entries"]
    assert result["safe_to_erase"]
    assert BALANCE - observer.get_balance() == entry["cost"] < cost * 1.25
