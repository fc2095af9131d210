"""Regression: a `mount` that cannot connect never names the cause, which `cat` names for the same
fault.

The client is in a namespace without a route to the network. The control runs `cat` instead.
"""

import subprocess

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command, run_program


def test_mount_names_cause_of_outage(directory):
    with run_devnet(directory / "net", 5) as devnet:
        link = devnet.client.run_command("put", "-", stdin=b"clip")["link"]
    run_program(
        *("larkspur-ledger", "--dir", directory / "ledger", "init"),
        *("--endpoint", "192.0.2.1:7300", "--bootstrap", "192.0.2.2:7400"),
    )
    arguments = ["cat", link] if IS_CONTROL else ["mount", link, directory / "mount"]
    options = ["--network", directory / "ledger/network.json", "--retry-for", "20s"]
    process = subprocess.run(
        build_command("larkspur", *arguments, *options), capture_output=True, text=True, timeout=200
    )
    print(process.stderr)
    has_cause = "this computer is offline" in process.stderr
    message = f"{arguments[0]} ended with status {process.returncode}; names the cause: {has_cause}"
    assert_no_bug(not has_cause, message)
