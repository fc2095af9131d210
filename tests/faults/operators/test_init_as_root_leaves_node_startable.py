"""After an upgrade, `sudo larkspur-node init` measures the downlink, and the service starts."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import programs
from harness.administration import EARLIER_RANKING
from harness.daemon import Daemon
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import NODE_PORT, STATUS_PORT
from harness.network import fetch_json
from harness.programs import run_json_command, wait_until

SERVICE_USER_ID = 4321
AS_SERVICE_USER = [
    "setpriv",
    f"--reuid={SERVICE_USER_ID}",
    f"--regid={SERVICE_USER_ID}",
    "--clear-groups",
]


def is_serving(address):
    try:
        return bool(fetch_json(f"http://{address}:{STATUS_PORT}/status"))
    except OSError:
        return False


@pytest.mark.slow
def test_init_as_root_leaves_node_startable(stack, directory):
    network = start_network(stack, directory, 0, failure_domain="subnet", **EARLIER_RANKING)
    address = network.get_node_endpoint(0).split(":")[0]
    config_file, data_directory = directory / "etc/node.toml", directory / "node"
    # The service's user may be unable to enter the checkout.
    program = shutil.copy(programs.PROGRAM_DIRECTORY / "larkspur-node", directory)

    # These are the steps of larkspur-node-setup in release 0.3.0.
    command = [
        Path(os.environ["RELEASE_0_3_BIN"], "larkspur-node"),
        "init",
        "--config",
        config_file,
    ]
    command += ["--data-dir", data_directory, "--network", network.network_file, "--capacity", "1T"]
    command += ["--invite", network.run_command("invite")["tokens"][0]]
    command += ["--payout-account", network.create_client("operator").get_account()]
    command += ["--listen", f"{address}:{NODE_PORT}", "--status-listen", f"{address}:{STATUS_PORT}"]
    run_json_command(list(map(str, command))).require_success()
    subprocess.run(["chown", "--recursive", str(SERVICE_USER_ID), data_directory], check=True)

    # Only root can write config_file. The node's error message advises the second run.
    for _ in range(0 if IS_CONTROL else 2):
        outcome = run_json_command([program, "init", "--config", str(config_file)])
        print("init ends with", describe_outcome(outcome))

    log_file = directory / "node.log"
    stack.callback(Daemon([*AS_SERVICE_USER, program, "--config", str(config_file)], log_file).kill)
    try:
        is_started = wait_until(lambda: is_serving(address), 15, "the node serves its status")
    except TimeoutError:
        is_started = False
    assert_no_bug(not is_started, f"the node's log ends with: {log_file.read_text()[-300:]}")
