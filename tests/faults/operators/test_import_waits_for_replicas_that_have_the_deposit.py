"""M10: answers of replicas that missed a deposit must not admit an import before its replay.

Two of five replicas are down during a manual deposit, which a failover loses. All run during
the import, but the other three answer 0.3 s late. In the control, none misses the deposit.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.database_server import DatabaseServer
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome

STALE_INDEXES = () if IS_CONTROL else (3, 4)


def test_import_waits_for_replicas_that_have_the_deposit(stack, directory):
    primary, copy = (DatabaseServer(stack, directory / "database", port) for port in (5433, 5434))
    primary.create_cluster()
    primary.start_server()
    arguments = ("--database", primary.get_url())
    network = start_network(stack, directory, 5, arguments, replica_node_count=5, currency="EUR")
    network.add_nodes(2)
    network.wait_for_nodes()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    (export := directory / "export.csv").write_text(f"id,text,amount\nbank-1,{code},50.00\n")
    save_profile(network, export)
    copy.copy_cluster(primary)
    network.stop_nodes(STALE_INDEXES)
    network.run_command("deposit", code, "EUR 50", "--reference", "by-phone")
    time.sleep(1)  # The deposit reaches all running nodes.

    primary.stop_server()
    network.start_nodes(STALE_INDEXES)
    copy.port = primary.port
    copy.start_server()
    for node in network.nodes[:3]:
        node.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(network.try_command, "deposit", "--csv", export)
        time.sleep(0.3)
        for node in network.nodes[:3]:
            node.send_signal(signal.SIGCONT)
    outcome = future.result()
    network.run_command("reconcile", "--no-payouts")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"import: {describe_outcome(outcome)}; EUR {euros} for EUR 50")
