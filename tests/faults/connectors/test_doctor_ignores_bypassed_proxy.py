"""Regression: `doctor` blames a proxy that NO_PROXY excludes for every host.

The namespace has no route to the network. The control sets no proxy variable.
"""

import os

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command, run_json_command, run_program


def test_doctor_ignores_bypassed_proxy(directory):
    run_program(
        *("larkspur-ledger", "--dir", directory / "ledger", "init"),
        *("--endpoint", "192.0.2.1:7300", "--bootstrap", "192.0.2.2:7400"),
    )
    if not IS_CONTROL:
        os.environ.update(ALL_PROXY="http://127.0.0.1:8888", NO_PROXY="192.0.2.0/24")
    command = build_command("larkspur", "--network", directory / "ledger/network.json", "doctor")
    message = run_json_command(command).output["error"]["message"]
    assert_no_bug("the proxy" in message, message)
