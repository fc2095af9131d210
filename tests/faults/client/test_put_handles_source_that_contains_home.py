"""`put` saves a source that contains the client's own database, or names the home as the cause."""

import subprocess

from harness.devnet import run_devnet
from harness.fault_test import assert_no_bug
from harness.footage import MIB, write_random_file


def test_put_handles_source_that_contains_home(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 5))
    source = write_random_file(directory / "user/A001.mov", 2 * MIB + 19).parent
    client = devnet.create_client(source / ".local/share/larkspur")
    for _ in range(2):
        command = client.build_command("put", source)
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert_no_bug("source_changed" in result.stderr, result.stderr)
    assert_no_bug(result.returncode != 0 and "home" not in result.stderr, result.stderr)
