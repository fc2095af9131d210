"""A node starts with a damaged `uplink` file, at least after the `init` that its message advises.

The node has `positions` set, so it does not use the file. In the control, the file is intact.
"""

import subprocess

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command, run_program


def test_init_repairs_uplink_file(stack, directory):
    network = start_network(stack, directory, 3)
    config = ("--config", directory / "node.toml")
    run_program(
        *("larkspur-node", "init", *config, "--data-dir", directory / "node", "--positions", 16),
        *("--network", network.network_file, "--capacity", "1G", "--port-mapping", "off"),
        *("--invite", network.run_command("invite")["tokens"][0], "--listen", "127.0.0.1:7400"),
        *("--payout-account", network.create_client("volunteer").get_account()),
    )
    (directory / "node/uplink").write_text("1000000" if IS_CONTROL else "")
    run_program("larkspur-node", "init", *config)
    command = ["timeout", "5", *build_command("larkspur-node", *config)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert_no_bug(result.returncode != 124, f"status {result.returncode}: {result.stderr[-200:]}")
