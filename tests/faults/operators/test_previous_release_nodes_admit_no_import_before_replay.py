"""M10: answers of nodes that store no log must not admit an import before the replay.

Two of seven nodes run 0.2.0 (in PREVIOUS_BIN). The others stall for 3 s after a failover to a
copy that lacks a manual deposit. In the control, all nodes run the current release.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, EARLIER_RANKING
from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.database_server import DatabaseServer
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


@pytest.mark.slow
def test_previous_release_nodes_admit_no_import_before_replay(stack, directory):
    primary, copy = (DatabaseServer(stack, directory / "database", port) for port in (5433, 5434))
    primary.create_cluster()
    primary.start_server()
    arguments = ("--database", primary.get_url())
    network = start_network(
        stack, directory, 5, arguments, replica_node_count=5, currency="EUR", **EARLIER_RANKING
    )
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    network.add_nodes(2)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.wait_for_nodes()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    (export := directory / "export.csv").write_text(f"id,text,amount\nbank-1,{code},50.00\n")
    save_profile(network, export)
    copy.copy_cluster(primary)
    network.run_command("deposit", code, "EUR 50", "--reference", "by-phone")
    time.sleep(1)  # The deposit reaches all current nodes.

    primary.stop_server()
    copy.port = primary.port
    copy.start_server()
    for node in network.nodes[:5]:
        node.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(network.try_command, "deposit", "--csv", export)
        time.sleep(3)
        for node in network.nodes[:5]:
            node.send_signal(signal.SIGCONT)
    outcome = future.result()
    network.run_command("reconcile", "--no-payouts")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"import: {describe_outcome(outcome)}; EUR {euros} for EUR 50")
