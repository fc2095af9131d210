"""`reconcile` does not end a restore as complete while all holders of a payment are off.

Half of 14 nodes are off. In the control, all are on.
"""

import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until

NODE_COUNT = 14


def test_reconcile_accounts_for_absent_holders(stack, directory, restore_ledger):
    network = start_network(stack, directory, NODE_COUNT)
    client = network.create_client("client", BALANCE)
    backup = network.create_backup()
    link = client.run_command("put", write_random_file(directory / "clip"), "--verify")["link"]
    expected_debit = BALANCE - client.get_balance()
    address = client.run_command("receipts", link)["chunks"][0]["address"]
    time.sleep(3)
    holders = [index for index in range(NODE_COUNT) if address in network.list_chunks(index)]
    absent = [] if IS_CONTROL else holders
    network.run_command("status")
    network.stop_nodes(absent)
    present = set(range(NODE_COUNT)) - set(absent)
    wait_until(
        lambda: all(
            network.fetch_node_status(index)["peer_count"] < len(present) for index in present
        ),
        240,
        "the absent nodes are evicted",
    )
    restore_ledger(network, backup)
    outcome = network.try_command("reconcile", "--no-payouts")
    print(outcome.output, outcome.stderr)
    network.start_nodes(absent)
    time.sleep(20)
    is_pending = network.run_command("status")["is_restore_pending"]
    debit = BALANCE - client.get_balance()
    assert_no_bug(
        outcome.exit_status == 0 and not is_pending and debit != expected_debit,
        f"reconcile with {len(absent)} of {NODE_COUNT} nodes off: {describe_outcome(outcome)}; "
        f"after "
        f"their return the accounts debit {debit} of {expected_debit}, "
        f"is_restore_pending={is_pending}",
    )
