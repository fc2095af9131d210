"""`producer | put -` saves the output of a failed producer, and exits with 0.

In the control, `put` is told the expected size.
"""

import subprocess

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file


@pytest.mark.known_bug
def test_unchecked_pipe_saves_no_failed_output(stack, directory):
    client = stack.enter_context(run_devnet(directory / "network", 5)).client
    clip = write_random_file(directory / "clip", 6 * MIB)
    options = ["--size", 6 * MIB] if IS_CONTROL else []
    script = 'head -c 3M "$0"; exit 1'
    with subprocess.Popen(["sh", "-c", script, clip], stdout=subprocess.PIPE) as producer:
        command = client.build_command("put", "-", "--name", "clip", *options)
        process = subprocess.run(command, stdin=producer.stdout, capture_output=True)
    states = [entry["state"] for entry in client.run_command("ls")["entries"]]
    assert_no_bug(
        process.returncode == 0 or "saved" in states,
        f"the producer failed after 3 of 6 MiB; put status {process.returncode}; ls has {states}",
    )
