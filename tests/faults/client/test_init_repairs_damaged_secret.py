"""The recovery kit repairs a home whose secret.key is empty or zero-filled after a power loss."""

import shutil

from harness.devnet import run_devnet
from harness.fault_test import assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


def test_init_repairs_damaged_secret(stack, directory):
    client = stack.enter_context(run_devnet(directory / "network", 5)).client
    link = client.run_command("put", write_random_file(directory / "clip.braw", MIB + 19))["link"]
    recovery_kit = shutil.copy(client.home / "recovery-kit.txt", directory)
    secret_path = client.home / "secret.key"
    for content in (b"", bytes(secret_path.stat().st_size)):
        secret_path.write_bytes(content)
        outcome = client.try_command("init", "--recovery-key", recovery_kit)
        assert_no_bug(
            outcome.exit_status != 0, f"{len(content)} bytes: {describe_outcome(outcome)}"
        )
        assert [entry.get("link") for entry in client.run_command("ls")["entries"]] == [link]
