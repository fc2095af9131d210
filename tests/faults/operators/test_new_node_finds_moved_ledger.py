"""Regression: after the ledger has moved, `larkspur-node init` with the network file of a valid
invitation fails, and `larkspur doctor` says that the ledger is down. In the control both get the
published file.
"""

import shutil

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network
from harness.programs import build_command, run_json_command, wait_until


def test_new_node_finds_moved_ledger(directory):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(5)
        client = network.create_client("client", 10**9)
        account, token = client.get_account(), network.run_command("invite")["tokens"][0]
        network_file = shutil.copy(network.network_file, directory / "invitation.json")
        network.endpoints = ["127.0.0.9:17300"]
        network.start_ledgers()
        network.run_command(
            "publish", "--connect", *network.endpoints, "--endpoint", *network.endpoints
        )
        wait_until(
            lambda: network.run_command("status")["outdated_node_count"] == 0,
            60,
            "all nodes have the published file",
        )
        if IS_CONTROL:
            network_file = network.network_file
            client.run_command("init", "--network", network_file)
        init = build_command(
            *("larkspur-node", "init", "--config", directory / "node.toml", "--capacity", "1T"),
            *("--data-dir", directory / "new-node", "--network", network_file),
            *("--invite", token, "--payout-account", account),
        )
        errors = {
            "larkspur-node init": run_json_command(init).get_error_code(),
            "larkspur doctor": client.try_command("doctor").get_error_code(),
        }
        assert_no_bug(any(errors.values()), f"errors: {errors}")
