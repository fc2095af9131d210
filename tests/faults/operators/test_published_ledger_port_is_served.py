"""Regression: `publish --endpoint` with a new port succeeds, but the ledger keeps listening only on
the old one, so uploads stop. In the control the ledger is restarted after `publish`.
"""

from contextlib import ExitStack

from harness.daemon import Daemon
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import LEDGER_PORT, create_ledger_network
from harness.programs import build_command


def test_published_ledger_port_is_served(directory):
    with create_ledger_network(directory) as network, ExitStack() as stack:
        # The packaged service passes no --listen.
        command = build_command("larkspur-ledger", "serve", "--dir", network.ledger_directory)
        command += network.log_replicas.prepare_serve_arguments()
        ledger = Daemon(command, directory / "ledger.log")
        stack.callback(ledger.kill)
        client = network.create_client("client", 10**9)
        network.add_nodes(5)
        endpoint = network.endpoints[0].replace(f":{LEDGER_PORT}", ":17300")
        published = network.try_command("publish", "--endpoint", endpoint)
        if IS_CONTROL:
            ledger.stop()
            ledger.start()
        paths = [write_random_file(directory / name, 1000) for name in ("first", "second")]
        errors = [
            client.try_command("put", path, "--retry-for", "15s").get_error_code() for path in paths
        ]
        assert_no_bug(
            any(errors), f"`publish` exits with {published.exit_status}; `put` errors: {errors}"
        )
