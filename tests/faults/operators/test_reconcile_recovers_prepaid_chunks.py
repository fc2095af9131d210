"""P4: chunks that were prepaid before a restore and are sent after `reconcile` are in the accounts.

The upload's transfers stall meanwhile. In the control, it ends before the restore.
"""

import json
import subprocess
import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.ledger import NODE_PORT
from harness.programs import wait_until

PAYLOAD_FILTER_SCRIPT = f"""
add table inet faults
add chain inet faults input {{ type filter hook input priority 0; }}
add rule inet faults input tcp dport {NODE_PORT} meta length > 8000 drop
"""


def test_reconcile_recovers_prepaid_chunks(stack, directory, restore_ledger):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    backup = network.create_backup()
    clip = write_random_file(directory / "clip", 20 * MIB)
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], input=PAYLOAD_FILTER_SCRIPT, text=True, check=True)
    process = client.start_command("put", clip, "--verify")
    if IS_CONTROL:
        process.wait(120)
    wait_until(lambda: client.get_balance() < BALANCE, 60, "the upload has paid")
    time.sleep(1.5)
    restore_ledger(network, backup)
    outcome = network.try_command("reconcile", "--no-payouts")
    if not IS_CONTROL:
        subprocess.run(["nft", "delete table inet faults"], check=True)
    output = json.loads(process.communicate(timeout=400)[0])
    require_condition(output.get("safe_to_erase"), f"the upload is safe to erase: {output}")
    link = output["link"]
    price = sum(chunk["price"] for chunk in client.run_command("receipts", link)["chunks"])
    time.sleep(15)
    network.run_command("status")
    debit = BALANCE - client.get_balance()
    assert_no_bug(
        outcome.exit_status == 0 and debit != price,
        f"reconcile: {describe_outcome(outcome)}; the saved chunks cost {price}, the ledger debits "
        f"{debit}",
    )


@pytest.mark.slow
def test_prepaid_chunks_leave_no_negative_balance_after_restore(stack, directory, restore_ledger):
    """The whole restored balance is transferred before the prepaid chunks reach a node."""
    network = start_network(stack, directory)
    client, other = network.create_client("client", BALANCE), network.create_client("other")
    accounts, backup = (client.get_account(), other.get_account()), network.create_backup()
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], input=PAYLOAD_FILTER_SCRIPT, text=True, check=True)
    process = client.start_command("put", write_random_file(directory / "clip", 20 * MIB))
    if IS_CONTROL:
        process.wait(120)
    wait_until(lambda: client.get_balance() < BALANCE, 60, "the upload has paid")
    restore_ledger(network, backup)
    network.run_command("reconcile", "--no-payouts")

    def transfer_balance():
        """Fails if the running upload pays between the two commands."""
        arguments = (*accounts, client.get_balance(), "--reference", "gift")
        return network.try_command("transfer", *arguments).exit_status == 0

    wait_until(transfer_balance, 60, "the whole balance is transferred")
    if not IS_CONTROL:
        subprocess.run(["nft", "delete table inet faults"], check=True)
    process.communicate(timeout=400)
    network.run_command("reconcile", "--no-payouts")
    balance = client.get_balance()
    assert_no_bug(balance < 0, f"the balance is {balance}")
