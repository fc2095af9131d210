"""Regression: with a new token, `init` reports a revoked node as registered and discards the token.
In the control the data directory is emptied first.
"""

import shutil

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network
from harness.programs import Outcome, build_command, run_json_command


def test_init_does_not_report_revoked_node_as_registered(directory):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        command = build_command(
            *("larkspur-node", "init", "--config", directory / "node.toml", "--capacity", "1T"),
            *("--data-dir", directory / "data", "--network", network.network_file),
            *("--payout-account", network.create_client("volunteer").get_account()),
        )

        def run_init() -> Outcome:
            token = network.run_command("invite")["tokens"][0]
            return run_json_command([*command, "--invite", token])

        revoked_id = run_init().require_success()["node_id"]
        network.run_command("revoke-node", revoked_id)
        if IS_CONTROL:
            shutil.rmtree(directory / "data")
            (directory / "node.toml").unlink()
        outcome = run_init()
        is_revoked = outcome.output.get("node_id") == revoked_id
        assert_no_bug(
            is_revoked, f"exit status {outcome.exit_status}; node_id is revoked: {is_revoked}"
        )
