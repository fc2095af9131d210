"""After a restore and `reconcile`, imports and payouts do not wait for nodes that have left.

In the control, no node leaves.
"""

import time

import pytest

from harness.administration import restore_in_place
from harness.bank_exports import save_profile
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import write_random_file
from harness.programs import build_command, run_json_command


@pytest.mark.slow
def test_import_after_restore_needs_no_departed_node(stack, directory):
    network = start_network(stack, directory, 8, replica_node_count=5, currency="EUR")
    client = network.create_client("client", BALANCE)
    code = client.run_command("wallet", "balance")["payment_code"]
    (export := directory / "export.csv").write_text(f"id,text,amount\nbank-1,{code},50.00\n")
    save_profile(network, export)
    backup = network.create_backup()
    network.add_nodes(4, "--positions", 16)
    network.wait_for_nodes()
    for index in [] if IS_CONTROL else range(4, 8):
        command = ("larkspur-node", "leave", "--data-dir", network.get_data_directory(index))
        outcome = run_json_command(build_command(*command))
        # Node 4 is a log replica, and stops although `leave` asks to keep it running.
        assert outcome.output["is_safe_to_switch_off"]
        assert outcome.exit_status == (75 if index == 4 else 0)
        network.nodes[index].stop()
    network.run_command("deposit", "--csv", export)
    client.run_command("put", write_random_file(directory / "first"))
    time.sleep(20)

    restore_in_place(network, backup)
    log_message("reconcile:", network.try_command("reconcile", "--no-payouts").output)
    time.sleep(60)
    payout = network.try_command("payout", "--reference", "january")
    log_message("payout:", payout.output.get("error"))
    outcome = network.try_command("deposit", "--csv", export)
    assert_no_bug(outcome.exit_status != 0, f"import: {outcome.output.get('error')}")
