"""The cost of a new project in ls must be what was paid for it.

put --into gets SIGINT while the ledger's reply to the catalog entry is late, and is repeated.
In the control, there is no signal.
"""

import signal

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

BALANCE = 10**6


def test_interrupted_into_counts_project_cost_once(stack, directory):
    network = FaultNetwork(directory, stack)

    def has_catalog_record():
        return bool(network.query_database("SELECT 1 FROM catalog_records"))

    network.start_proxied_ledger()
    network.add_custom_nodes([[]] * 5)
    client = network.create_client("client", BALANCE)
    arguments = ("put", write_random_file(directory / "clip.mov", 5 * MIB), "--into", "Film")
    network.proxy.hold_replies = has_catalog_record
    process = network.start_command(client, *arguments)
    wait_until(has_catalog_record, 60, "the ledger has the catalog entry")
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
        process.wait(120)
    network.proxy.hold_replies = lambda: False
    network.wait_for_outcome(process)
    client.run_command(*arguments)

    debit = BALANCE - client.get_balance()
    cost = sum(entry["cost"] for entry in client.run_command("ls")["entries"])
    assert_no_bug(cost != debit, f"the debit is {debit}, and ls has the cost {cost}")
