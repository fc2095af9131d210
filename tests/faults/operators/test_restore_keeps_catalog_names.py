"""Regression: after `restore` and `reconcile`, a recovered home lacks each `rename` and `forget`
since the backup, so `get NAME` fetches another upload. In the control the backup follows those
commands.
"""

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network


def test_restore_keeps_catalog_names(directory, restore_ledger):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(7)
        client = network.create_client("client", 10**9)
        for name in ("master", "corrected"):
            client.run_command("put", write_random_file(directory / name, 1000))
        if not IS_CONTROL:
            network.run_command("backup", directory / "backup")
        client.run_command("forget", "master")
        client.run_command("rename", "corrected", "master")
        if IS_CONTROL:
            network.run_command("backup", directory / "backup")
        restore_ledger(network, directory / "backup")
        network.run_command("reconcile", "--no-payouts")
        recovered = Client(directory / "recovered")
        recovered.run_command("init", "--recovery-key", client.home / "recovery-kit.txt")
        names = [entry["name"] for entry in recovered.run_command("ls")["entries"]]
        recovered.run_command("get", "master", directory / "copy")
        is_stale = (directory / "copy").read_bytes() != (directory / "corrected").read_bytes()
        assert_no_bug(is_stale, f"`ls` lists {names}; `get master` returns other bytes: {is_stale}")
