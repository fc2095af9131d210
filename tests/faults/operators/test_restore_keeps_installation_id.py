"""N6: a node that registered after the backup is still refused on an empty mount point.

In the control, the ledger is not restored.
"""

import time

import pytest

from harness.administration import restore_in_place
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.node_process import NodeProcess


@pytest.mark.slow
def test_restore_keeps_installation_id(stack, directory):
    network = start_network(stack, directory, 5)
    settings = {
        "data_dir": directory / "mount",
        "network": network.network_file,
        "capacity": "1G",
        "listen": "127.9.9.1:7400",
        "status_listen": "127.9.9.1:7380",
        "invite": network.run_command("invite", "--uses", 9)["tokens"][0],
        "payout_account": network.create_client("volunteer").get_account(),
    }
    node = stack.enter_context(NodeProcess(settings, directory / "node.log"))
    backup = network.create_backup()
    node.start()
    first_id = node.wait_for_state("active")["node_id"]
    time.sleep(5)
    if not IS_CONTROL:
        restore_in_place(network, backup)
        network.run_command("reconcile", "--no-payouts")
    time.sleep(10)
    log_message(network.query_database("SELECT length(installation_id) FROM nodes"))
    node.stop()
    node.data_directory.rename(directory / "disk")
    node.data_directory.mkdir()
    node.start()
    try:
        second_id = node.wait_for_state("active")["node_id"]
    except RuntimeError:
        log_message("refused:", node.log_path.read_text().splitlines()[-1][:100])
        return
    assert_no_bug(first_id != second_id, f"node {first_id[:8]} is active as {second_id[:8]}")
