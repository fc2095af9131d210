"""`put -` does not report the output of a failed producer as saved without a caveat.

In the control, the producer succeeds.
"""

import json
import subprocess

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file


def test_truncated_stream_is_not_saved_silently(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    clip = write_random_file(directory / "clip", 6 * MIB)
    script = 'cat "$0"' if IS_CONTROL else 'head -c 3M "$0"; exit 1'
    with subprocess.Popen(["sh", "-c", script, clip], stdout=subprocess.PIPE) as producer:
        command = client.build_command("put", "-", "--name", "clip", "--size", 6 * MIB, "--json")
        process = subprocess.run(command, stdin=producer.stdout, capture_output=True, text=True)
    if process.returncode != 0:
        assert_no_bug(IS_CONTROL, f"put ended with status {process.returncode}")
        return
    client.run_command("get", json.loads(process.stdout)["link"], directory / "copy")
    size = (directory / "copy").stat().st_size
    print(client.run_command("ls"))
    assert_no_bug(
        size != 6 * MIB,
        f"producer status {producer.returncode}, put status 0; {size} of {6 * MIB} bytes are saved",
    )


@pytest.mark.parametrize(
    "script",
    [
        "echo partial; exit 1",
        "head -c 2M /dev/urandom; exit 1",
        "echo partial; kill -KILL $$",
        "echo partial; exec >&-; sleep 2; exit 1",
    ],
)
def test_failed_producer_fails_put(stack, directory, script):
    client = start_network(stack, directory).create_client("client", BALANCE)
    command = ("sh", "-c", "echo all" if IS_CONTROL else script)
    outcome = client.try_command("put", "--stdin-from-command", "--", *command)
    states = [entry["state"] for entry in client.run_command("ls")["entries"]]
    is_reported = outcome.exit_status == 0 or "link" in outcome.output or "saved" in states
    assert_no_bug(is_reported != IS_CONTROL, f"put status {outcome.exit_status}; ls has {states}")
    assert outcome.get_error_code() == (None if IS_CONTROL else "source_unreadable")
