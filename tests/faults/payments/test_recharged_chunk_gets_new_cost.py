"""Regression: a chunk that is charged again at another price after a restore keeps its old price in
`ls`.

An upload is interrupted after its payment, and a restore loses that payment. The price then rises,
and the upload resumes. The control keeps the price.
"""

import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.daemon import Daemon
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.programs import build_command, wait_until


def test_recharged_chunk_gets_new_cost(directory):
    cluster = Cluster(directory)
    for _ in range(5):
        cluster.add_node()
    cluster.wait_until_active()
    client, source = Client(directory / "home"), cluster.create_file(3 * MIB)
    initial_balance = client.run_command("wallet", "balance")["balance"]

    def get_debit():
        return initial_balance - client.run_command("wallet", "balance")["balance"]

    cluster.run_ledger_command("backup", directory / "backup")
    process = subprocess.Popen(client.build_command("put", source, "--bwlimit", "64K"))
    wait_until(get_debit, 60, "the upload has paid")
    time.sleep(1)
    process.send_signal(signal.SIGTERM)
    process.wait()

    cluster.ledger.stop()
    for path in cluster.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    cluster.run_ledger_command("restore", directory / "backup")
    command = build_command("larkspur-ledger", "--dir", cluster.ledger_directory, "serve")
    cluster.ledger = Daemon(command, directory / "restored-ledger.log")
    cluster.run_ledger_command("reconcile", "--no-payouts")
    if not IS_CONTROL:
        cluster.run_ledger_command("publish", "--param", "price_floor=300")
    for node in cluster.nodes:
        node.stop()
        node.start()
    cluster.wait_until_active()

    client.run_command("put", source)
    cost, debit = client.run_command("ls")["entries"][0]["cost"], get_debit()
    assert_no_bug(cost != debit, f"ls shows a cost of {cost}, and the debit is {debit}")
