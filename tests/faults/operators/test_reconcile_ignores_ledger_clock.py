"""Regression: `reconcile` succeeds but recovers nothing if the ledger's clock was 3 days ahead at
the backup's last journal entry. In the control the clock stays right.
"""

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.ledger_clock import set_clock_offset, start_ledger_with_clock


def test_reconcile_ignores_ledger_clock(directory, restore_ledger):
    with create_ledger_network(directory) as network:
        start_ledger_with_clock(network)
        network.add_nodes(7)
        set_clock_offset(network, "+0" if IS_CONTROL else "+3d")
        client = network.create_client("client", 10**9)
        set_clock_offset(network, "+0")
        network.run_command("backup", directory / "backup")
        client.run_command("put", write_random_file(directory / "clip", 1000))
        kit = client.run_command("key", "rotate")["recovery_kit"]
        expected = (client.get_balance(), 1)
        restore_ledger(network, directory / "backup")
        network.run_command("reconcile", "--no-payouts")
        output = Client(directory / "recovered").run_command("init", "--recovery-key", kit)
        actual = (output["balance"], output["upload_count"])
        assert_no_bug(
            actual != expected, f"(balance, upload_count) is {actual}, expected {expected}"
        )
