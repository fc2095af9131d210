"""`put -` ends with an error if its standard input is closed.

In the control, standard input is /dev/null.
"""

import json
import subprocess

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug

TIMEOUT_S = 45


@pytest.mark.known_bug
def test_put_fails_on_closed_standard_input(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    command = client.build_command("put", "-", "--name", "dump", "--retry-for", "5s", "--json")
    redirection = "</dev/null" if IS_CONTROL else "<&-"
    shell_command = ["sh", "-c", f'exec "$@" {redirection}', "sh", *command]
    try:
        process = subprocess.run(shell_command, capture_output=True, timeout=TIMEOUT_S)
    except subprocess.TimeoutExpired:
        assert_no_bug(True, f"`put - {redirection}` still runs after {TIMEOUT_S} s")
    output = json.loads(process.stdout)
    assert_no_bug(process.returncode == 0, f"status {process.returncode}: {output.get('error')}")
